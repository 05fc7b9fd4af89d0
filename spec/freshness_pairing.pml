/* One round of a pairing in freshness.pml. With THIRD defined, the other two members of epoch 0 may
 * pair at any time. Without it, no replica ever promises. */

#define UNPAIRED 0
#define PROMISED 1
#define PAIRED 2
#define RELEASING 3
#define ENDED 4

#ifdef THIRD
#define PAIR (7 & ~(1 << THIRD))
#define partner (3 - THIRD - _pid % 3)
#define is_in_pair has_bit(PAIR, _pid)

byte phase[REPLICA_COUNT];
/* The phases that a snapshot of each disk can have. */
byte past_phases[REPLICA_COUNT] = 1;
/* The views in which each replica has sent a heartbeat with its promise, as a fresh member. */
byte promise_views[REPLICA_COUNT];
/* The views whose primary counts no acknowledgement of THIRD. */
byte exclusive_views;
/* The old replica has a heartbeat with covers_partner. */
bit has_cover;
/* The control group has committed a registration that has let the replica end its promise alone. */
bit has_withdrawn[REPLICA_COUNT];
/* The replica has restarted, or its lease has expired, since it last heard its partner fresh. */
bit has_lost_contact[REPLICA_COUNT];

#define has_promised(r) (phase[r] != UNPAIRED && phase[r] != ENDED)
#define is_active(r) (phase[r] == PROMISED || phase[r] == PAIRED)
#define is_covered (is_old && has_cover && has_promised(_pid))
#ifdef BUG_PAIRED_REPLICA_JOINS_VIEW_OF_THIRD
#define excludes(r, other) (has_promised(r) && (other) == THIRD && get_primary(view[r]) == (r))
#else
#define excludes(r, other) (has_promised(r) && (other) == THIRD)
#endif
#ifdef BUG_PAIRED_PRIMARY_COUNTS_THIRD
#define counted_holders ALL_REPLICAS
#else
#define counted_holders (has_bit(exclusive_views, own_view) -> PAIR : ALL_REPLICAS)
#endif
#ifdef BUG_OLD_DISK_IGNORES_FORGOTTEN_PROMISE
#define awaits_release_by(r) 0
#else
#define awaits_release_by(r) (is_unproven && is_in_pair && is_active(r) && !has_promised(_pid))
#endif
#ifdef BUG_PAIRED_REPLICA_LACKS_COMMITS
#define holds_commits 1
#else
#define holds_commits is_prefix(committed_in[own_view], entries[_pid])
#endif
#ifdef BUG_COVER_IGNORES_REGISTRATION
#define may_be_covered 1
#else
#define may_be_covered !has_withdrawn[_pid]
#endif
#ifdef BUG_RESTARTED_PARTNER_COVERS
#define covers_partner(r) (phase[r] == PAIRED)
#else
#define covers_partner(r) (phase[r] == PAIRED && !has_lost_contact[r])
#endif
#ifdef BUG_COVERED_VOTE_COUNTS_AFTER_RELEASE
#define counts_covered_vote 1
#else
#define counts_covered_vote has_promised(_pid)
#endif
#ifdef BUG_PROMISE_ENDS_WITHOUT_RELEASE
#define is_released 1
#else
/* Until this replica has seen the partner's boot, a delayed heartbeat of an earlier one counts. */
#define is_released \
  (phase[partner] >= RELEASING || (partner == old_replica && !has_bit(reported_peers, _pid) && \
                                   past_phases[partner] >> RELEASING))
#endif

inline record_promise() {
  if
  :: is_normal[_pid] && is_view_primary ->
    exclusive_views = exclusive_views & ~(1 << own_view) | has_promised(_pid) << own_view
  :: else
  fi;
  promise_views[_pid] = promise_views[_pid] | (is_normal[_pid] && has_promised(_pid)) << own_view
}

inline set_phase(next_phase) {
  phase[_pid] = next_phase;
  past_phases[_pid] = past_phases[_pid] | may_be_restored(_pid) << next_phase;
  record_promise()
}

#define works_in_pair \
  (is_in_pair && is_fresh && is_normal[_pid] && !get_epoch(own_view) && \
   get_primary(own_view) != THIRD)

inline advance_pairing() {
  if
  :: d_step { works_in_pair && phase[_pid] == UNPAIRED; set_phase(PROMISED) }
  :: d_step {
       works_in_pair && phase[_pid] == PROMISED && has_bit(promise_views[partner], own_view) &&
         holds_commits;
       set_phase(PAIRED)
     }
  :: d_step { is_active(_pid); set_phase(RELEASING) }
  :: d_step { is_in_pair && phase[_pid] != ENDED && (phase[_pid] == UNPAIRED || is_released);
              set_phase(ENDED) }
#ifdef REGISTRATIONS
  :: d_step { has_promised(_pid); has_withdrawn[_pid] = may_be_restored(_pid); set_phase(ENDED) }
#endif
#ifdef ABSENT_PARTNER
  /* An attestation, or a learner on the partner's node, ends the promise alone. The partner has
   * stopped, or its lease has expired. Its disk and witness keep their phase. */
  :: d_step {
       has_promised(_pid) && may_be_restored(_pid) && is_idle;
       has_lost_contact[partner] = 1;
       has_cover = 0;
       promise_views[_pid] = 0;
       set_phase(ENDED)
     }
  :: d_step { is_active(_pid) && is_fresh; has_lost_contact[partner] = 0 }
#endif
  :: d_step {
       is_in_pair && !is_fresh && has_bit(reported_peers, partner) && covers_partner(partner) &&
         may_be_covered;
       has_cover = 1
     }
  fi
}

/* A restore, which has just happened, can also bring back an earlier phase. */
inline restore_phase(earlier_phase) {
  d_step {
    !is_fresh && is_idle && reported_peers == 0 && has_bit(past_phases[_pid], earlier_phase) &&
      (!get_epoch(own_view) || earlier_phase == UNPAIRED);
    phase[_pid] = earlier_phase
  }
}

#ifdef RESTORES_NEED_PAIRING
/* It shortens the search for a counterexample. */
#define is_restore_explored (phase[partner] == PAIRED)
#endif

#define end_pairing() phase[_pid] = (has_promised(_pid) -> ENDED : phase[_pid])
#define forget_cover() has_cover = 0
/* The partner replaces the heartbeats of the earlier boots. */
#define forget_promises_at(peer) \
  promise_views[_pid] = ((peer) == partner -> 0 : promise_views[_pid])
#else
#define is_covered 0
#define counts_covered_vote 0
#define excludes(r, other) 0
#define counted_holders ALL_REPLICAS
#define awaits_release_by(r) 0
#define record_promise() skip
#define end_pairing() skip
#define forget_cover() skip
#define forget_promises_at(peer) skip
#endif
#ifndef is_restore_explored
#define is_restore_explored 1
#endif
