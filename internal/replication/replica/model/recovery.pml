/*
 * Raft on five replicas whose disks can be rolled back, with the recovery rule of package replica.
 *
 * Properties:
 *   no_loss  Every committed entry is in the log of every later leader, and committed entries form one chain.
 *   no_fork  A term has at most one leader.
 *
 * Restarts are unlimited. At any time, at most MAX_BAD_DISKS replicas have lost data and not yet rejoined.
 * Each abstraction permits at least the behavior of the implementation:
 *   - Entries form one global tree, and a log is its last entry. An append can arrive at any later
 *     time, even after its leader is gone. Three acknowledgements commit it while its leader still leads.
 *   - Votes and acknowledgements stay in flight when their sender restarts. They count once per replica,
 *     under its old or its fresh Raft ID, which covers the voter sets before, during and after a swap.
 *   - A learner may vote as soon as it has stored the state.
 *   - A bad disk may hold any entry of the tree and any term from that entry's upwards.
 *   - Rule 1 (the runtime marker) loses no durable state, so it is the step resign().
 *
 * Weakened rules, each of which must violate a property:
 *   COPY_FROM_THREE  A wiped replica copies the state of three others and keeps its Raft ID.
 *   STALE_STATUS     Rule 3 accepts statuses from different times, without the echo of all five fresh IDs.
 *
 * ../model_test.go runs all of these.
 */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 2
#endif
#ifndef MAX_CAMPAIGNS
#define MAX_CAMPAIGNS 2 /* concurrent */
#endif
#ifndef MAX_BAD_DISKS
#define MAX_BAD_DISKS 2
#endif

#define REPLICA_COUNT 5
#define QUORUM 3
#define BIT(index) (1 << (index))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SUM(value) (value(0) + value(1) + value(2) + value(3) + value(4))
#define FOR_EACH_REPLICA(index) for (index : 0 .. REPLICA_COUNT - 1)

typedef Entry {
	byte term;
	byte length;
	byte prefix; /* bit set of this entry and its ancestors */
	bool is_committed
}

typedef Campaign {
	byte term; /* 0 if the slot is free */
	byte log
}

typedef Replica {
	byte term;
	byte log;
	byte acknowledged;   /* bit set of entries that can still commit */
	byte voted;          /* bit set of undecided campaigns */
	byte campaign;       /* its own, or 0 */
	byte restart_entry;  /* while recovering: the last entry that existed when it drew its fresh ID */
	bool is_leader;
	bool is_recovering;
	bool has_bad_disk;
	bool has_bootstrap;  /* its fresh ID is a member of the last group that was formed */
	bool has_old_status  /* STALE_STATUS: a status that reports an empty log is in flight */
}

Entry entries[MAX_ENTRIES + 1]; /* entry 0 is the genesis configuration */
Campaign campaigns[MAX_CAMPAIGNS + 1];
Replica replicas[REPLICA_COUNT];
byte entry_count;
byte last_committed;
byte led_terms; /* bit set */
byte bootstrap_term, bootstrap_log;

/* The arguments and temporaries of one step. They are 0 between steps. */
byte actor, argument, index, other, count, best_log, highest_term;
bool no_loss, no_fork;

#define self replicas[actor]
#define RANK(log) (entries[log].term * 16 + entries[log].length)
#define CONTAINS(log, entry) ((entries[log].prefix & entries[entry].prefix) == entries[entry].prefix)
#define HAS_BAD_DISK(index) replicas[index].has_bad_disk
#define HAS_BOOTSTRAP(index) replicas[index].has_bootstrap
#define HAS_STATUS(index) (replicas[index].is_recovering || replicas[index].has_old_status)
#define IS_PROPOSER(index) (replicas[index].is_leader && replicas[index].term == entries[argument].term)
#define HAS_VOTED(index) (replicas[index].voted >> argument & 1)
#define HAS_ACKNOWLEDGED(index) (replicas[index].acknowledged >> argument & 1)

inline check_loss(condition) {
#ifndef IGNORE_LOSS
	no_loss = condition;
	assert(no_loss)
#else
	skip
#endif
}

inline end_campaign(slot) {
	campaigns[slot].term = 0;
	campaigns[slot].log = 0;
	FOR_EACH_REPLICA(other) { replicas[other].voted = replicas[other].voted & ~BIT(slot) }
}

inline clear_acknowledgements(entry) {
	FOR_EACH_REPLICA(other) { replicas[other].acknowledged = replicas[other].acknowledged & ~BIT(entry) }
}

inline resign() {
	end_campaign(self.campaign);
	self.campaign = 0;
	for (index : 1 .. entry_count) {
		if
		:: self.is_leader && entries[index].term == self.term -> clear_acknowledgements(index)
		:: else
		fi
	}
	self.is_leader = false
}

inline start_campaign() {
	printf("replica %d campaigns in term %d\n", actor, argument);
	resign();
	for (index : 1 .. MAX_CAMPAIGNS) { self.campaign = (campaigns[index].term == 0 -> index : self.campaign) }
	self.term = argument;
	if
	:: self.campaign != 0 ->
		campaigns[self.campaign].term = self.term;
		campaigns[self.campaign].log = self.log;
		self.voted = self.voted | BIT(self.campaign)
	:: else
	fi
}

inline grant_vote() {
	printf("replica %d votes in term %d (campaign %d)\n", actor, campaigns[argument].term, argument);
	resign();
	self.term = campaigns[argument].term;
	self.voted = self.voted | BIT(argument);
	if
	:: SUM(HAS_VOTED) == QUORUM ->
		no_fork = (led_terms & BIT(self.term)) == 0;
#ifndef IGNORE_FORK
		assert(no_fork);
#endif
		check_loss(self.term <= entries[last_committed].term || CONTAINS(campaigns[argument].log, last_committed));
		led_terms = led_terms | BIT(self.term);
		FOR_EACH_REPLICA(index) {
			if
			:: replicas[index].campaign == argument -> replicas[index].campaign = 0; replicas[index].is_leader = true
			:: else
			fi
		}
		end_campaign(argument)
	:: else
	fi
}

inline propose_entry() {
	entry_count++;
	printf("leader %d proposes entry %d\n", actor, entry_count);
	entries[entry_count].term = self.term;
	entries[entry_count].length = entries[self.log].length + 1;
	entries[entry_count].prefix = entries[self.log].prefix | BIT(entry_count);
	self.log = entry_count;
	self.acknowledged = self.acknowledged | BIT(entry_count)
}

inline acknowledge_entry() {
	printf("replica %d acknowledges entry %d\n", actor, argument);
	resign();
	self.term = entries[argument].term;
	self.log = (CONTAINS(self.log, argument) -> self.log : argument);
	self.acknowledged = self.acknowledged | (entries[argument].is_committed || SUM(IS_PROPOSER) == 0 -> 0 : BIT(argument));
	if
	:: SUM(HAS_ACKNOWLEDGED) == QUORUM ->
		check_loss(CONTAINS(argument, last_committed) || CONTAINS(last_committed, argument));
		last_committed = (CONTAINS(argument, last_committed) -> argument : last_committed);
		entries[argument].is_committed = true;
		clear_acknowledgements(argument)
	:: else
	fi
}

/* A reboot, or a replica that stops voting. The contents of a bad disk are chosen when they are read. */
inline restart(is_disk_bad) {
	printf("replica %d restarts, bad disk: %d\n", actor, is_disk_bad);
	resign();
	self.is_recovering = true;
	self.restart_entry = entry_count;
	self.has_bootstrap = false;
	if
	:: is_disk_bad -> self.has_bad_disk = true; self.term = 0; self.log = 0
	:: else
	fi;
#ifdef STALE_STATUS
	self.has_old_status = self.has_old_status || self.log == 0;
#endif
}

inline resume(new_term, new_log) {
	printf("replica %d resumes in term %d with log %d\n", actor, new_term, new_log);
	self.term = new_term;
	self.log = new_log;
	self.is_recovering = false;
	self.restart_entry = 0;
	self.has_bad_disk = false;
	self.has_bootstrap = false
}

inline read_replica(source) {
	highest_term = MAX(highest_term, replicas[source].term);
	best_log = (RANK(replicas[source].log) > RANK(best_log) -> replicas[source].log : best_log);
	count++
}

/* Rule 3. best_log and highest_term start as the contents of the bad disks. */
inline form_group() {
	FOR_EACH_REPLICA(index) {
		if
		:: replicas[index].is_recovering -> read_replica(index)
		:: else
		fi
	}
	if
	:: highest_term < MAX_TERM ->
		printf("a group forms with log %d\n", best_log);
		bootstrap_term = highest_term + 1;
		bootstrap_log = best_log;
		FOR_EACH_REPLICA(index) { replicas[index].has_bootstrap = replicas[index].is_recovering }
	:: else
	fi
}

/* argument is the replica that is not asked. */
inline copy_from_three() {
	FOR_EACH_REPLICA(index) {
		if
		:: index != argument && !replicas[index].is_recovering -> read_replica(index)
		:: else
		fi
	}
	if
	:: count >= QUORUM -> resume(highest_term, best_log)
	:: else
	fi
}

/* Replicas are interchangeable, so sorting them merges up to 120 equivalent states. */
#define FLAGS(r) (r.is_leader | r.is_recovering << 1 | r.has_bad_disk << 2 | r.has_bootstrap << 3 | r.has_old_status << 4)
#define SORT_KEY(r) (FLAGS(r) | r.term << 5 | r.log << 8 | r.restart_entry << 11 | r.campaign << 14 | r.voted << 16 | r.acknowledged << 20)
#define SWAP(field) count = replicas[other].field; replicas[other].field = replicas[index].field; replicas[index].field = count

inline normalize_state() {
	FOR_EACH_REPLICA(index) {
		for (other : index + 1 .. REPLICA_COUNT - 1) {
			if
			:: SORT_KEY(replicas[other]) < SORT_KEY(replicas[index]) ->
				SWAP(term); SWAP(log); SWAP(acknowledged); SWAP(voted); SWAP(campaign); SWAP(restart_entry);
				SWAP(is_leader); SWAP(is_recovering); SWAP(has_bad_disk); SWAP(has_bootstrap); SWAP(has_old_status)
			:: else
			fi
		}
	}
	if
	:: SUM(HAS_BOOTSTRAP) == 0 -> bootstrap_term = 0; bootstrap_log = 0
	:: else
	fi;
	actor = 0; argument = 0; index = 0; other = 0; count = 0; best_log = 0; highest_term = 0;
	no_loss = false; no_fork = false
}

/* Each option picks one of the values 0 to 5 for which is_allowed holds, and blocks if there is none. */
#define CHOOSE(variable, is_allowed) if \
	:: is_allowed(0) -> variable = 0 :: is_allowed(1) -> variable = 1 :: is_allowed(2) -> variable = 2 \
	:: is_allowed(3) -> variable = 3 :: is_allowed(4) -> variable = 4 :: is_allowed(5) -> variable = 5 fi

#define IS_REPLICA(value) (value < REPLICA_COUNT)
#define IS_HIGHER_TERM(value) (self.term < value && value <= MAX_TERM)
#define CAN_VOTE(slot) (slot <= MAX_CAMPAIGNS && campaigns[slot].term > self.term && RANK(campaigns[slot].log) >= RANK(self.log))
#define CAN_ACKNOWLEDGE(entry) (0 < entry && entry <= entry_count && entries[entry].term >= self.term)
#define IS_COMMITTED_SINCE_RESTART(entry) (self.restart_entry < entry && entry <= entry_count && entries[entry].is_committed)
#define IS_BAD_DISK_LOG(entry) (entry == 0 || SUM(HAS_BAD_DISK) > 0 && entry <= entry_count)
#define IS_BAD_DISK_TERM(value) (entries[best_log].term <= value && value <= MAX_TERM)

active proctype group() {
	do
	:: atomic {
		CHOOSE(actor, IS_REPLICA);
		if
		:: !self.is_recovering ->
			if
			:: CHOOSE(argument, IS_HIGHER_TERM); d_step { start_campaign(); skip }
			:: CHOOSE(argument, CAN_VOTE); d_step { grant_vote(); skip }
			:: CHOOSE(argument, CAN_ACKNOWLEDGE); d_step { acknowledge_entry(); skip }
			:: d_step { self.is_leader && entry_count < MAX_ENTRIES -> propose_entry() }
			:: d_step { resign() }
			fi
		:: d_step { SUM(HAS_BAD_DISK) < MAX_BAD_DISKS -> restart(true); skip }
#ifdef COPY_FROM_THREE
		:: self.is_recovering -> CHOOSE(argument, IS_REPLICA); d_step { copy_from_three(); skip }
#else
		:: d_step { restart(false); skip }
		/* Rule 2: the entry that adds a fresh ID is proposed after that ID was drawn. */
		:: self.is_recovering ->
			if
			:: CHOOSE(argument, IS_COMMITTED_SINCE_RESTART); d_step { resume(entries[argument].term, argument) }
			:: else
			fi
		/* Rule 3: the members of a new group store its state at different times. */
		:: actor == 0 && SUM(HAS_STATUS) == REPLICA_COUNT ->
			CHOOSE(best_log, IS_BAD_DISK_LOG); CHOOSE(highest_term, IS_BAD_DISK_TERM); d_step { form_group(); skip }
		:: d_step { self.has_bootstrap -> resume(bootstrap_term, bootstrap_log) }
#endif
		fi;
		d_step { normalize_state() }
	}
	od
}
