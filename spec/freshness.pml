/* Old disks that leave no evidence, and forks. vsr.pml checks the order of writes and messages, so
 * here a step and its write are atomic, except for the write that proves a replica fresh. That
 * leaves room for five members, and for any number of restores to any earlier state.
 *
 * A view has at most one entry, and a log is the bit set of the views of its entries. A vote or an
 * acknowledgement stays in a shared variable, from which its receiver may read it at any later time.
 *
 * An intact replica that is unproven can take only steps that a fresh one can take too, so only the
 * replica with the old disk is ever unproven. */

#ifdef RECONFIGURATION
/* In epoch 1, which starts at EPOCH_VIEW, the learner of epoch 0 replaces the last member. */
#define REPLICA_COUNT (MEMBER_COUNT + 1)
#else
#define REPLICA_COUNT MEMBER_COUNT
#define EPOCH_VIEW VIEW_COUNT
#endif
#define MAJORITY (MEMBER_COUNT / 2 + 1)
#define STRICT_QUORUM (MAJORITY + 1)
#define ALL_REPLICAS ((1 << REPLICA_COUNT) - 1)
#define NOBODY REPLICA_COUNT

#define has_bit(set, index) ((set) >> (index) & 1)
#define count_bits(set) \
  (has_bit(set, 0) + has_bit(set, 1) + has_bit(set, 2) + has_bit(set, 3) + has_bit(set, 4) + \
   has_bit(set, 5))
#define is_prefix(prefix, whole) ((prefix) == ((whole) & get_mask_through(prefix)))
#define get_mask_through(set) ((set) | (set) >> 1 | (set) >> 2 | (set) >> 3)

#define get_epoch(v) ((v) >= EPOCH_VIEW)
#define get_members(v) (ALL_REPLICAS & ~(1 << (MEMBER_COUNT - get_epoch(v))))
#define is_member(r, v) has_bit(get_members(v), r)
#define get_primary(v) (get_epoch(v) -> ((v) == EPOCH_VIEW -> 0 : LAST_PRIMARY) : (v) % MEMBER_COUNT)
#ifndef LAST_PRIMARY
#define LAST_PRIMARY 1
#endif

byte view[REPLICA_COUNT];
byte log_view[REPLICA_COUNT];
byte entries[REPLICA_COUNT];
bit is_normal[REPLICA_COUNT] = 1;

/* The replica that was restored last, until it is fresh and every peer has seen its boot. */
byte old_replica = NOBODY;
bit is_unproven;
/* It has installed this log in memory, and the write is in flight. */
bit is_installing;
byte installed_log;
byte reported_peers;
byte view_floor;

#define NO_VOTE 0
#define STRICT_SCOPE 1
#define MAJORITY_SCOPE 2
#define COVERED_SCOPE 3
#define get_slot(v, r) ((v) * REPLICA_COUNT + (r))
byte vote_scope[VIEW_COUNT * REPLICA_COUNT];
byte vote_log[VIEW_COUNT * REPLICA_COUNT];
byte vote_rank[VIEW_COUNT * REPLICA_COUNT];

byte started_views = 1;
byte first_log[VIEW_COUNT];
byte last_log[VIEW_COUNT];
byte entry_count;
byte reconfigure_entries;
/* The members that have acknowledged first_log and last_log. A restore recalls no acknowledgement. */
byte first_holders[VIEW_COUNT];
byte last_holders[VIEW_COUNT];
byte committed_in[VIEW_COUNT];

/* Temporaries of one d_step. */
hidden byte cursor;
hidden byte later;
hidden byte fresh_count;
hidden byte lower_count;
hidden byte vote_count;

#define own_view view[_pid]
#define is_last_view (own_view == VIEW_COUNT - 1)
#define is_view_primary (get_primary(own_view) == _pid)
#define is_old (_pid == old_replica)
#define is_fresh (!is_old || !is_unproven)
#define is_idle (!is_old || !is_installing)
#define ends_epoch(log) (!get_epoch(own_view) && ((log) & reconfigure_entries))
#ifdef FAULTY
#define may_be_restored(r) ((r) == FAULTY)
#else
#define may_be_restored(r) 1
#endif

#include "freshness_pairing.pml"
#include "freshness_views.pml"
#include "freshness_restores.pml"
#ifdef FORKS
#include "freshness_forks.pml"
#endif

#define for_any_view(step) :: step(0) :: step(1) :: step(2) :: step(3)
#define for_any_replica(step) for_any_view(step) :: step(4) :: step(5)

active [REPLICA_COUNT] proctype replica() {
  do
  :: propose_entry(0)
  :: receive_prepare()
  for_any_view(enter_view)
  :: repeat_vote()
  for_any_replica(select_log)
  :: receive_start_view(first_log[own_view])
  :: receive_start_view(last_log[own_view])
  for_any_view(restore_first_log)
  for_any_view(restore_last_log)
  :: complete_installation()
  :: crash_process()
  for_any_replica(exchange_nonces)
#ifdef RECONFIGURATION
  :: propose_entry(1)
  for_any_view(enter_epoch)
#endif
#ifdef FORKS
  for_any_view(adopt_committed_log)
  for_any_replica(confirm_shorter_view)
#endif
#ifdef THIRD
  :: advance_pairing()
  for_any_view(restore_phase)
#endif
#ifdef WRONG_ATTESTATION
  :: attest_disk()
#endif
  od
}
