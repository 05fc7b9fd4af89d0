/* DoViewChange, the selection of a log, and StartView. */

#ifdef BUG_VOTE_BEFORE_VIEW_IS_DURABLE
#define is_view_durable 1
#else
#define is_view_durable (disk[_pid].view == self.view)
#endif
#ifdef BUG_RECOVERING_REPLICA_COUNTS_IN_MAJORITY
#define needs_all_members 0
#else
#define needs_all_members (self.is_head_unknown || suspects_old_disk)
#endif
#define can_use_votes(v) \
  (get_primary(v) == FAULTY || \
   (disk[get_primary(v)].view <= (v) && disk[get_primary(v)].log_view < (v)))
#define may_vote \
  (self.log_view < self.view && is_view_durable && is_member(_pid, self.view) && \
   get_epoch(disk[_pid].log_view) == get_epoch(self.view) && \
   (!self.is_restored || is_above_floor))

inline send_do_view_change() {
  if
  :: may_vote -> record_action()
  :: else
  fi;
  if
  :: may_vote && can_use_votes(self.view) ->
    vote_kind[own_slot] = (needs_all_members -> RECOVERING_VOTE : INTACT_VOTE);
    vote_log_view[own_slot] = self.log_view;
    vote_log[own_slot] = self.log
  :: else
  fi
}

/* Timeouts, resets, handovers and requests only decide when this happens, so it always can. Until
 * the view is durable, the replica can do nothing in it but receive StartView. */
inline enter_view(distance) {
  d_step {
    self.view + distance < VIEW_COUNT && get_epoch(self.view + distance) == get_epoch(self.view) &&
      is_member(_pid, self.view);
    leave_normal_status();
    self.view = self.view + distance;
    if
#ifndef BUG_VOTE_BEFORE_VIEW_IS_DURABLE
    :: !is_started(self.view) || is_last_view -> persist_state()
#endif
    :: else -> send_do_view_change()
    fi
  }
}

#if defined(BUG_RESTORED_REPLICA_RECOVERS_AT_END_OF_EPOCH) || \
    defined(BUG_STRICT_REPLICA_IS_CONFIRMED_AT_END_OF_EPOCH)
#define ends_epoch 0
#else
#define ends_epoch (!get_epoch(self.view) && (self.log & reconfigure_entries) != 0)
#endif

#ifdef BUG_OLD_DISK_IGNORES_NEXT_MEMBERS
#define awaits_next_members(log) 0
#else
#define awaits_next_members(log) \
  (suspects_old_disk && !get_epoch(self.view) && ((log) & reconfigure_entries) && \
   is_member(_pid, EPOCH_VIEW) && !has_all_reports_of(EPOCH_VIEW))
#endif

/* Changes memory only. It keeps committed entries, and later entries of the same view.
 * Invariant: an old disk does not rejoin an epoch that it had left together with a peer. */
inline install_log(target_log) {
  assert(_pid != FAULTY || !has_forgotten_epoch || get_epoch(self.view));
  selected_log = (is_prefix(self.commit, target_log) -> target_log : self.commit);
  if
  :: is_prefix(selected_log, self.log) &&
     is_prefix(self.log & ~selected_log, get_prepared_entries(self.view))
  :: else -> self.log = selected_log
  fi;
  self.log_view = self.view;
  self.is_head_unknown = 0;
  self.is_restored = self.is_restored && ends_epoch;
  is_unconfirmed = is_unconfirmed && (_pid != FAULTY || ends_epoch);
  is_normal[_pid] = 1
}

#define get_vote_kind(r) vote_kind[get_slot(self.view, r)]
#ifdef BUG_LONGEST_LOG_WINS
#define get_rank(r) get_length(vote_log[get_slot(self.view, r)])
#else
#define get_rank(r) \
  (vote_log_view[get_slot(self.view, r)] * 4 + get_length(vote_log[get_slot(self.view, r)]))
#endif
#define is_outranked(r, voter, kind) (get_vote_kind(r) >= kind && get_rank(r) <= get_rank(voter))
#define count_outranked(voter, kind) \
  (is_outranked(0, voter, kind) + is_outranked(1, voter, kind) + \
   is_outranked(2, voter, kind) + is_outranked(3, voter, kind))

/* Any log that select_logs could return may be chosen. */
inline select_log(voter) {
  d_step {
    get_primary(self.view) == _pid && may_vote && get_vote_kind(voter) != NO_VOTE &&
      (_pid != FAULTY || !is_unconfirmed || is_above_floor) &&
      !awaits_next_members(vote_log[get_slot(self.view, voter)]) &&
      (count_outranked(voter, INTACT_VOTE) >= 2 || count_outranked(voter, RECOVERING_VOTE) == 3);
    install_log(vote_log[get_slot(self.view, voter)])
  }
}

#ifdef BUG_STALE_START_VIEW_ENDS_RECOVERY
#define is_fresh(log) 1
#else
#define is_fresh(log) (_pid != FAULTY || is_prefix(last_log[self.view] & entries_at_boot, log))
#endif
#ifdef BUG_STRICT_REPLICA_JOINS_ANY_FRESH_VIEW
#define has_strict_quorum 1
#elif defined(BUG_STRICT_REPLICA_JOINS_ENDED_EPOCH)
#define has_strict_quorum (_pid != FAULTY || !is_unconfirmed || has_all_reports)
#else
#define has_strict_quorum \
  (_pid != FAULTY || !is_unconfirmed || (has_all_reports && self.view >= view_floor))
#endif

inline receive_start_view(head) {
  d_step {
    head <= entry_count && !is_normal[_pid] && get_primary(self.view) != _pid &&
      !is_last_view && is_started(self.view) && is_prefix(first_log[self.view], chain[head]) &&
      is_prefix(chain[head], last_log[self.view]) && is_fresh(chain[head]) &&
      (!self.is_restored || is_above_floor) && has_strict_quorum &&
      !awaits_next_members(chain[head]);
#ifdef BUG_STATE_TRANSFER_OF_2012_PAPER
    /* Truncates to the commit point and adopts the view before the entries have arrived. */
    install_log(self.commit)
#else
    install_log(chain[head])
#endif
  }
}
