/* The move of one flow: an owner, its journal, a remote site, and a network that loses, delays and reorders messages.
 *
 * Time is modelled by the facts that expire. Each expiry is a step that may happen at any moment, so also while the owner is
 * paused or a message is in flight. The owner's beliefs and the truth expire together, because it reads CLOCK_BOOTTIME. The
 * model shows that it reads them at the right moment. Each NO_* definition removes one guard, and breaks the assertion named.
 */
#define NONE 3 /* paths are 0, 1 and 2 */
#ifndef MAX_OFFERS
#define MAX_OFFERS 2
#endif

/* The evidence of the probes. */
bool has_round_trip; /* on the offered path, begun under 2.5 s ago */
bool is_fresh;       /* the samples behind the offer are under 10 s old */
bool is_current;     /* the version that made the offer is active */
bool has_failed;     /* the present path, by a verdict that is still valid */

/* The owner. A crash loses all of it. */
bool is_running = true;
byte path, offer = NONE, sequence;
bool is_stored, is_dwelling, is_bound = true, was_failover;

/* The journal: one move from journal_from. */
byte journal_from = NONE, journal_to;
bool journal_overrides_dwell;

/* The remote site. */
byte peer_path, peer_offer = NONE, peer_sequence;
bool peer_dwell_flag;

/* Two updates and one acknowledgement can be in flight. A sequence of 0 means none. */
typedef Update { byte u_sequence, u_path, u_offer; bool u_is_dwelling, u_was_failover }
Update updates[2];
byte ack_sequence;

/* The truth, which only the assertions read. */
byte reported_path, offer_count;
bool owner_changed, peer_changed; /* within the last 30 s */
bool has_crashed, has_lost_disk;
hidden byte p2, p3, p4, p5, p5_at_peer, p5_after_crash, p6;

inline change_state() { sequence++; is_stored = false }

inline send(i) {
	updates[i].u_sequence = sequence; updates[i].u_path = path; updates[i].u_offer = offer;
	updates[i].u_is_dwelling = is_dwelling; updates[i].u_was_failover = was_failover
}

inline drop(i) {
	updates[i].u_sequence = 0; updates[i].u_path = 0; updates[i].u_offer = 0;
	updates[i].u_is_dwelling = false; updates[i].u_was_failover = false
}

inline receive(i) {
	if
#ifdef NO_SEQUENCE_CHECK /* p5_at_peer */
	:: true ->
#else
	:: updates[i].u_sequence > peer_sequence ->
#endif
		if
		:: updates[i].u_path != peer_path ->
			p5_at_peer = !peer_changed || updates[i].u_was_failover; assert(p5_at_peer);
			peer_changed = true
		:: else
		fi;
		peer_sequence = updates[i].u_sequence; peer_path = updates[i].u_path;
		peer_offer = updates[i].u_offer; peer_dwell_flag = updates[i].u_is_dwelling
	:: else
	fi;
	ack_sequence = updates[i].u_sequence;
	drop(i)
}

inline write_journal() { journal_from = path; journal_to = offer; journal_overrides_dwell = is_dwelling }

#define DWELL_PERMITS (!is_dwelling || has_failed)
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
#define DWELL_GUARD DWELL_PERMITS
#endif
#ifdef NO_STORAGE_WAIT /* p5_after_crash */
#define STORAGE_GUARD true
#else
#define STORAGE_GUARD is_stored
#endif
#ifdef NO_BINDING_WAIT /* p5_at_peer */
#define BINDING_GUARD true
#else
#define BINDING_GUARD is_bound
#endif
#define GUARD (offer != NONE && VERSION_GUARD && ROUND_TRIP_GUARD && AGE_GUARD && DWELL_GUARD)

inline end_offer() { offer = NONE; has_round_trip = false; is_fresh = false; is_current = false; change_state() }

inline commit() {
	p2 = is_current; assert(p2);
	p3 = has_round_trip; assert(p3);
	p4 = is_fresh; assert(p4);
	p5 = !owner_changed || has_failed; assert(p5);
	path = offer; reported_path = offer; was_failover = has_failed;
	owner_changed = true; is_dwelling = true; is_bound = false; has_failed = false;
	end_offer()
}

/* The owner restores the flow from the restore. It takes a possible move only if that path answers. */
inline restore(answers) {
	path = peer_path; offer = peer_offer; is_dwelling = peer_dwell_flag; was_failover = false;
	if
	:: journal_from == peer_path -> offer = journal_to; was_failover = journal_overrides_dwell
	:: else
	fi;
	if
#ifdef NO_RESTORATION_CHECK /* p3 */
	:: offer != NONE && (!is_dwelling || was_failover) ->
#else
	:: offer != NONE && (!is_dwelling || was_failover) && answers ->
#endif
		p3 = answers; assert(p3);
		path = offer
	:: else
	fi;
	/* It may leave the path that it reported if that has failed, or return to the peer's if no disk holds the move. */
	p5_after_crash = path == reported_path || !owner_changed || reported_path == offer && !answers || has_lost_disk;
	assert(p5_after_crash);
	owner_changed = owner_changed || path != reported_path && path != peer_path;
	is_dwelling = is_dwelling || offer != NONE;
	owner_changed = owner_changed && (is_dwelling || !has_lost_disk);
	reported_path = path; is_bound = path == peer_path; is_running = true;
	end_offer()
}

active proctype World() {
end:
	do
	/* The planner decides on evidence that is valid then. Only the commit comes later. */
	:: d_step { is_running && offer_count < MAX_OFFERS && DWELL_PERMITS ->
		offer_count++; offer = (path + 1 + (offer == (path + 1) % 3)) % 3;
		has_round_trip = true; is_fresh = true; is_current = true; change_state() }
	:: d_step { is_running && offer != NONE -> end_offer() }
	:: d_step { is_running && GUARD && STORAGE_GUARD ->
#ifndef NO_COMMIT_RECORD /* p5_after_crash */
		if :: is_dwelling -> write_journal() :: else fi;
#endif
		commit() }
	/* An urgent offer, or one of the default path, is stored in the journal instead. */
	:: d_step { is_running && GUARD && is_bound && journal_from == NONE -> write_journal(); commit() }
	:: d_step { is_running && is_bound && journal_from != NONE -> journal_from = NONE; journal_to = 0; journal_overrides_dwell = false }

	/* Time passes. */
	:: has_round_trip = false
	:: is_fresh = false
	:: is_current = false
	:: has_failed = is_running && !has_failed
	:: d_step { is_running && is_dwelling && BINDING_GUARD ->
		is_dwelling = false; owner_changed = false; peer_changed = peer_changed && !is_bound;
		peer_dwell_flag = false; updates[0].u_is_dwelling = false; updates[1].u_is_dwelling = false }

	/* The network. */
	:: d_step { is_running && sequence > 0 -> send(0) }
	:: d_step { is_running && sequence > 0 -> send(1) }
	:: d_step { updates[0].u_sequence > 0 -> receive(0) }
	:: d_step { updates[1].u_sequence > 0 -> receive(1) }
	:: d_step { drop(0) }
	:: ack_sequence = 0
	:: d_step { is_running && ack_sequence > 0 && ack_sequence == sequence ->
		p6 = peer_path == path; assert(p6);
		is_bound = true; is_stored = offer != NONE; ack_sequence = 0 }

	/* A crash ends the session, with its messages. */
	:: d_step { is_running && !has_crashed ->
		is_running = false; has_crashed = true; has_failed = false; ack_sequence = 0; drop(0); drop(1); end_offer() }
	:: d_step { !is_running -> has_lost_disk = true; journal_from = NONE }
	:: d_step { !is_running -> restore(true) }
	:: d_step { !is_running -> restore(false) }
	od
}
