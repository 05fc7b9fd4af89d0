/* Constants, state and messages.
 *
 * Entries are numbered from 1 in the order of their proposal, and a log is the bit set of its
 * entries. An entry determines its ancestors, as a checksum does, so a subset is a prefix.
 *
 * Views are numbered across epochs. Replicas 0, 1 and 2 are the members of epoch 0. With
 * RECONFIGURATION, epoch 1 starts at view EPOCH_VIEW and replica 3 replaces replica 2.
 *
 * A sent message stays in a shared variable, from which its receiver may read it at any later time,
 * repeatedly, or never. That covers loss, delay, duplication and reordering. */

#ifdef RECONFIGURATION
#define REPLICA_COUNT 4
#else
#define REPLICA_COUNT 3
#define EPOCH_VIEW VIEW_COUNT
#endif
/* The one replica that can lose durable data. */
#ifndef FAULTY
#define FAULTY REPLICA_COUNT
#endif

#define get_length(log) (((log) & 1) + ((log) >> 1 & 1) + ((log) >> 2 & 1))
#define is_prefix(prefix, log) (((prefix) & ~(log)) == 0)
#define get_first_entry(entries) ((entries) & -(entries))

#define get_epoch(v) ((v) >= EPOCH_VIEW)
#define get_members(v) (get_epoch(v) -> 11 : 7)
#define is_member(r, v) (get_members(v) >> (r) & 1)
#define get_primary(v) (get_epoch(v) -> ((v) == EPOCH_VIEW -> 0 : 3) : (v) % 3)

typedef AgreementState {
  byte view;
  byte log_view;
  byte log;
  byte commit;
  bit is_head_unknown;
  bit is_restored
}
AgreementState memory[REPLICA_COUNT];
AgreementState disk[REPLICA_COUNT];
byte wal[REPLICA_COUNT];
bit is_normal[REPLICA_COUNT] = 1;

/* DoViewChange and PrepareOk, by view and sender. */
#define get_slot(v, r) ((v) * 4 + (r))
#define NO_VOTE 0
#define RECOVERING_VOTE 1
#define INTACT_VOTE 2
byte vote_kind[VIEW_COUNT * 4];
byte vote_log_view[VIEW_COUNT * 4];
byte vote_log[VIEW_COUNT * 4];
byte acknowledged[VIEW_COUNT * 4];

/* StartView and Prepare: the head of a StartView lies between first_log and last_log. */
byte started_views = 1;
byte first_log[VIEW_COUNT];
byte last_log[VIEW_COUNT];
#define is_started(v) (started_views >> (v) & 1)
#define get_prepared_entries(v) (last_log[v] & ~first_log[v])

/* The log that ends at each entry. chain[0] is the empty log. */
byte chain[4];
byte entry_count;
byte reconfigure_entries;

/* The entries that existed when the faulty replica booted. A fresh StartView is later than that. */
byte entries_at_boot;
/* The peers that have answered the faulty replica's nonce, and the highest view among them. */
byte reported_members;
byte view_floor;
/* The faulty replica has joined no view since it booted with a strict cold-start quorum. */
bit is_unconfirmed;
bit has_used_backup;

/* History for the assertions. Entries messages carry prefixes of committed_log. */
byte committed_log;
byte committed_in[VIEW_COUNT];
byte acted_view[REPLICA_COUNT];
/* When its disk was restored, the faulty replica had acted in epoch 1, which a peer had stored. */
bit has_forgotten_epoch;

/* Temporaries of one d_step. */
hidden byte cursor;
hidden byte selected_log;

#define self memory[_pid]
#define own_slot get_slot(self.view, _pid)
/* No view change follows the last view, so only its first log is of interest. */
#define is_last_view (self.view == VIEW_COUNT - 1)
#define is_leading(v) (is_normal[get_primary(v)] && memory[get_primary(v)].view == (v))
#define is_primary (is_normal[_pid] && get_primary(self.view) == _pid)
#define is_operating (is_normal[_pid] && disk[_pid].log_view == self.view)
#define has_all_reports_of(v) is_prefix(get_members(v), reported_members | 1 << _pid)
#define has_all_reports has_all_reports_of(self.view)
#define suspects_old_disk (self.is_restored || (_pid == FAULTY && is_unconfirmed))
#ifdef BUG_RESTORED_REPLICA_REUSES_VIEW
#define is_above_floor has_all_reports
#else
#define is_above_floor (has_all_reports && self.view > view_floor)
#endif

inline copy_state(target, source) {
  target.view = source.view;
  target.log_view = source.log_view;
  target.log = source.log;
  target.commit = source.commit;
  target.is_head_unknown = source.is_head_unknown;
  target.is_restored = source.is_restored
}

/* Invariant: a replica never acts in a view older than one that it has acted in. */
inline record_action() {
  assert(self.view >= acted_view[_pid]);
  acted_view[_pid] = self.view
}

/* Messages that their receiver can no longer use are cleared, which merges equivalent states. */
inline leave_normal_status() {
  if
  :: is_primary -> for (cursor : 0 .. 3) { acknowledged[get_slot(self.view, cursor)] = 0 }
  :: else
  fi;
  is_normal[_pid] = 0
}

inline clear_vote(slot) {
  vote_kind[slot] = NO_VOTE;
  vote_log_view[slot] = 0;
  vote_log[slot] = 0
}
