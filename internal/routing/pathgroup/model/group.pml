/* One path group: its owner, the owner's runtime memory, the mirror, and a network that loses, delays and reorders records and packets.
 *
 * Time is modelled by the facts that expire. Each expiry is a step that may happen at any moment, so also between a decision and
 * its move, as in a pause. Either end may crash, which keeps its runtime memory, or reboot, which does not. Both end the session
 * with the messages in flight. Each NO_* definition removes one mechanism, and breaks the assertion named.
 */
#define NONE 3 /* paths are 0, 1 and 2 */
#ifndef MAX_MOVES
#define MAX_MOVES 2
#endif
#ifndef MAX_STOPS
#define MAX_STOPS 2
#endif

/* The decision that the selector has made, and the evidence of the probes. */
byte target = NONE;
bool has_round_trip; /* on the target, begun under 2.5 s ago */
bool is_fresh;       /* the samples behind the decision are under 10 s old */
bool is_current;     /* the version that made it is active */
bool has_failed;     /* the present path, by a verdict that is still valid */

/* The owner. path is NONE after a reboot, until it has adopted the group. */
bool is_running = true;
byte path, epoch;
bool is_dwelling, is_confirmed = true;

/* The owner's runtime memory. */
byte stored_path, stored_epoch;
bool stored_is_dwelling;

/* The mirror, and its runtime memory. Its path is NONE after a reboot, until a record or a packet arrives. */
byte peer_path, peer_epoch, peer_stored_path, peer_stored_epoch;

/* Two records or packets, one acknowledgement and one returned mirror can be in flight. A packet is a record without an acknowledgement. */
typedef Update { byte u_path = NONE; byte u_epoch }
Update updates[2];
byte ack_epoch = 255;
Update returned;

/* The truth, which only the assertions read. */
byte used_path, peer_used_path, move_count, stop_count;
bool owner_changed, peer_changed; /* within the last 30 s */
byte failover_epochs;             /* one bit for each that a failure caused */
byte peer_used_epoch;
hidden byte p2, p3, p4, p5, p5_at_peer, p5_after_crash, p6;

#define UP_TO(last_epoch) ((2 << last_epoch) - 1)

inline drop(update) { update.u_path = NONE; update.u_epoch = 0 }

inline end_decision() { target = NONE; has_round_trip = false; is_fresh = false; is_current = false }

inline end_session() { drop(updates[0]); drop(updates[1]); drop(returned); ack_epoch = 255; is_confirmed = false; stop_count++ }

/* The mirror's packets take its path from now on. Only a failover that it has not followed yet excuses a change within 30 s. */
inline use_mirror() {
	if
	:: peer_path != peer_used_path ->
		p5_at_peer = !peer_changed || (failover_epochs & UP_TO(peer_epoch) & ~UP_TO(peer_used_epoch)) != 0; assert(p5_at_peer);
		peer_changed = true
	:: else
	fi;
	peer_used_path = peer_path; peer_used_epoch = peer_epoch
}

inline receive(i, is_record) {
	if
#ifdef NO_EPOCH_CHECK /* p5_at_peer */
	:: true ->
#else
	:: peer_path == NONE || updates[i].u_epoch >= peer_epoch ->
#endif
		peer_path = updates[i].u_path; peer_epoch = updates[i].u_epoch;
#ifdef NO_STORE_FOR_PACKETS /* p5_at_peer */
		if :: is_record -> peer_stored_path = peer_path; peer_stored_epoch = peer_epoch :: else fi;
#else
		peer_stored_path = peer_path; peer_stored_epoch = peer_epoch;
#endif
		use_mirror();
		if :: is_record -> ack_epoch = updates[i].u_epoch :: else fi
	:: else
	fi;
	drop(updates[i])
}

inline store() {
	stored_path = path; stored_epoch = epoch;
#ifndef NO_STORED_DWELL /* p5 */
	stored_is_dwelling = is_dwelling
#endif
}

#ifdef NO_VERSION_CHECK /* p2 */
#define VERSION_GUARD true
#else
#define VERSION_GUARD is_current
#endif
#ifdef NO_ROUND_TRIP_CHECK /* p3 */
#define ROUND_TRIP_GUARD true
#else
#define ROUND_TRIP_GUARD has_round_trip
#endif
#ifdef NO_AGE_CHECK /* p4 */
#define AGE_GUARD true
#else
#define AGE_GUARD is_fresh
#endif
#ifdef NO_DWELL_CHECK /* p5 */
#define DWELL_GUARD true
#else
#define DWELL_GUARD (!is_dwelling || has_failed)
#endif
#ifdef NO_ACK_WAIT /* p5_at_peer */
#define ACK_GUARD true
#else
#define ACK_GUARD is_confirmed
#endif
#define HAS_GROUP (is_running && path != NONE)

active proctype World() {
end:
	do
	/* The selector decides on evidence that is valid then. The guard reads it again at the move. */
	:: d_step { HAS_GROUP && move_count < MAX_MOVES && target == NONE ->
		target = (path + 1) % 3; has_round_trip = true; is_fresh = true; is_current = true }
	:: d_step { target != NONE -> target = (target + 1 + ((target + 1) % 3 == path)) % 3 }
	:: d_step { target != NONE -> end_decision() }
	:: d_step { HAS_GROUP && target != NONE && VERSION_GUARD && ROUND_TRIP_GUARD && AGE_GUARD && DWELL_GUARD ->
		p2 = is_current; assert(p2);
		p3 = has_round_trip; assert(p3);
		p4 = is_fresh; assert(p4);
		p5 = !owner_changed || has_failed; assert(p5);
		path = target; epoch++; is_dwelling = true; is_confirmed = false; move_count++;
		if :: has_failed -> failover_epochs = failover_epochs | 1 << epoch :: else fi;
#ifndef NO_STORE_BEFORE_MOVE /* p5_after_crash */
		store();
#endif
		used_path = path; owner_changed = true; has_failed = false; end_decision() }
#ifdef NO_STORE_BEFORE_MOVE
	:: d_step { HAS_GROUP -> store() }
#endif

	/* Time passes. The dwell time ends 30 s after the acknowledgement, so also 30 s after the mirror's change. */
	:: has_round_trip = false
	:: is_fresh = false
	:: is_current = false
	:: has_failed = HAS_GROUP && !has_failed
	:: d_step { HAS_GROUP && is_dwelling && ACK_GUARD ->
		is_dwelling = false; owner_changed = false; peer_changed = peer_changed && !is_confirmed; store() }

	/* The network. */
	:: d_step { HAS_GROUP -> updates[0].u_path = path; updates[0].u_epoch = epoch }
	:: d_step { HAS_GROUP -> updates[1].u_path = path; updates[1].u_epoch = epoch }
	:: d_step { updates[0].u_path != NONE -> receive(0, true) }
	:: d_step { updates[1].u_path != NONE -> receive(1, true) }
	:: d_step { updates[0].u_path != NONE -> receive(0, false) }
	:: d_step { updates[1].u_path != NONE -> receive(1, false) }
	:: d_step { drop(updates[0]) }
	:: ack_epoch = 255
#ifdef NO_ACK_EPOCH_CHECK /* p6 */
	:: d_step { HAS_GROUP && ack_epoch != 255 ->
#else
	:: d_step { HAS_GROUP && ack_epoch == epoch ->
#endif
		p6 = peer_path == path; assert(p6);
		is_confirmed = true; ack_epoch = 255 }

	/* The owner crashes or reboots. It needs the mirror only after a reboot; if that is gone too, its flows are new. */
	:: d_step { is_running && stop_count < MAX_STOPS -> is_running = false; has_failed = false; end_decision(); end_session() }
	:: d_step { !is_running && peer_path != NONE -> stored_path = NONE; stored_epoch = 0; stored_is_dwelling = false }
	:: d_step { !is_running ->
		is_running = true; path = stored_path; epoch = stored_epoch; is_dwelling = stored_is_dwelling;
		p5_after_crash = path == NONE || path == used_path; assert(p5_after_crash) }
	:: d_step { is_running && path == NONE && peer_path != NONE -> returned.u_path = peer_path; returned.u_epoch = peer_epoch }
	:: d_step { is_running && path == NONE && returned.u_path != NONE ->
		path = returned.u_path; epoch = returned.u_epoch; drop(returned);
#ifdef NO_DWELL_AFTER_ADOPTION /* p5 */
		is_dwelling = false;
#else
		is_dwelling = true;
#endif
		/* A move that never reached the mirror did not happen. */
		used_path = path; owner_changed = peer_changed;
		failover_epochs = failover_epochs & UP_TO(epoch);
		store() }

	/* The mirror's gateway crashes, or reboots. */
	:: d_step { stop_count < MAX_STOPS && peer_path != NONE ->
		end_session(); peer_path = peer_stored_path; peer_epoch = peer_stored_epoch; use_mirror() }
	:: d_step { stop_count < MAX_STOPS && stored_path != NONE ->
		end_session(); peer_path = NONE; peer_epoch = 0; peer_stored_path = NONE; peer_stored_epoch = 0 }
	od
}
