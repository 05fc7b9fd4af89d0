/* Replication and view changes of freshness.pml. */

#ifdef FORKS
/* The prefix that each replica knows to be committed. */
byte commit[REPLICA_COUNT];
/* The peers that were in the replica's view while that view's log was shorter than commit. */
byte confirming_peers[REPLICA_COUNT];
#endif
#if defined(FORKS) && !defined(BUG_VIEW_REPLACES_COMMITTED_ENTRIES)
#define keeps_commit(log) is_prefix(commit[_pid], log)
#else
#define keeps_commit(log) 1
#endif

/* Invariant: a replica never discards an entry that it knows to be committed. */
inline replace_log(log) {
#ifdef FORKS
  assert(is_prefix(commit[_pid], log));
#endif
  entries[_pid] = log
}

/* Invariant: a view starts with every entry that an earlier view commits, before or afterwards. */
inline check_history() {
#ifndef WRONG_ATTESTATION
  for (later : 1 .. VIEW_COUNT - 1) {
    for (cursor : 0 .. later - 1) {
      assert(!has_bit(started_views, later) || is_prefix(committed_in[cursor], first_log[later]))
    }
  }
#endif
  skip
}

/* Holders are forgotten once they have committed log, which merges equivalent states. */
inline add_holder(holders, log) {
  holders = holders | (1 << _pid & get_members(own_view));
  if
  :: count_bits(holders & counted_holders) >= MAJORITY ||
     is_prefix(log, committed_in[own_view]) ->
    committed_in[own_view] = committed_in[own_view] | log;
    holders = 0
  :: else
  fi
}

inline acknowledge_log() {
  if
  :: has_bit(entries[_pid], own_view) -> add_holder(last_holders[own_view], last_log[own_view])
  :: else
  fi;
  add_holder(first_holders[own_view], first_log[own_view]);
  check_history()
}

inline propose_entry(is_reconfigure) {
  d_step {
    is_normal[_pid] && is_view_primary && !is_last_view && entry_count < ENTRY_COUNT &&
      !has_bit(last_log[own_view], own_view) && !ends_epoch(entries[_pid]) &&
      !(is_reconfigure && get_epoch(own_view));
    entry_count++;
    reconfigure_entries = reconfigure_entries | is_reconfigure << own_view;
    last_log[own_view] = last_log[own_view] | 1 << own_view;
    replace_log(last_log[own_view]);
    acknowledge_log()
  }
}

inline receive_prepare() {
  d_step {
    is_normal[_pid] && entries[_pid] != last_log[own_view];
    replace_log(last_log[own_view]);
    acknowledge_log()
  }
}

#ifdef BUG_VOTE_NEEDS_NO_OBSERVER
#define OBSERVER_COUNT 0
#else
#define OBSERVER_COUNT (MEMBER_COUNT - STRICT_QUORUM)
#endif
#ifdef BUG_UNPROVEN_VOTE_COUNTS_IN_MAJORITY
#define counts_in_majority 1
#else
#define counts_in_majority is_fresh
#endif
/* Until it has seen the new boot, a replica may believe anything that the earlier boots said. */
#define appears_in_view(r) \
  (view[r] >= own_view || ((r) == old_replica && !has_bit(reported_peers, _pid)))
#define can_use_votes(v) (!has_bit(started_views, v) || may_be_restored(get_primary(v)))

/* A vote counts toward a bare majority only once enough members other than the primary have the
 * view that a later boot of the voter must hear of it. Only a restore makes that matter. */
inline send_vote() {
  vote_count = 0;
  for (cursor : 0 .. REPLICA_COUNT - 1) {
    vote_count = vote_count + (cursor != _pid && cursor != get_primary(own_view) &&
                               is_member(cursor, own_view) && appears_in_view(cursor))
  }
  if
  :: log_view[_pid] < own_view && is_member(_pid, own_view) && can_use_votes(own_view) &&
     !excludes(_pid, get_primary(own_view)) &&
     (!is_old || is_view_primary || has_bit(reported_peers, get_primary(own_view))) ->
    vote_scope[get_slot(own_view, _pid)] =
      (counts_in_majority && (vote_count >= OBSERVER_COUNT || !may_be_restored(_pid)) ->
         MAJORITY_SCOPE : (is_covered -> COVERED_SCOPE : STRICT_SCOPE));
    vote_log[get_slot(own_view, _pid)] = entries[_pid];
    vote_rank[get_slot(own_view, _pid)] = log_view[_pid] * 8 + count_bits(entries[_pid])
  :: else
  fi
}

inline clear_vote(slot) {
  vote_scope[slot] = NO_VOTE;
  vote_log[slot] = 0;
  vote_rank[slot] = 0
}

inline repeat_vote() {
  d_step { is_idle && log_view[_pid] < own_view; send_vote() }
}

inline set_view(v) {
  own_view = v;
#ifdef FORKS
  confirming_peers[_pid] = 0;
#endif
  is_normal[_pid] = 0
}

inline enter_view(v) {
  d_step {
    is_idle && v > own_view && v < VIEW_COUNT && get_epoch(v) == get_epoch(own_view);
    set_view(v);
    send_vote()
  }
}

/* Invariant: a view starts once. */
inline write_installed_log(log) {
  replace_log(log);
  log_view[_pid] = own_view;
  is_normal[_pid] = 1;
  if
  :: is_view_primary ->
    assert(!has_bit(started_views, own_view));
    started_views = started_views | 1 << own_view;
    first_log[own_view] = entries[_pid];
    last_log[own_view] = entries[_pid];
    for (cursor : 0 .. REPLICA_COUNT - 1) {
      if
      :: !can_use_votes(own_view) -> clear_vote(get_slot(own_view, cursor))
      :: else
      fi
    }
  :: else
  fi;
  record_promise();
  acknowledge_log()
}

inline install_log(log) {
  if
  :: is_fresh -> write_installed_log(log)
  :: else ->
    is_installing = 1;
#ifdef BUG_FRESH_BEFORE_LOG_IS_DURABLE
    is_unproven = 0;
#endif
    installed_log = log
  fi
}

#ifdef BUG_PROOF_NEEDS_ONLY_A_BARE_MAJORITY
#define REPORT_COUNT (MAJORITY - 1)
#else
#define REPORT_COUNT MAJORITY
#endif
#define is_view_confirmed \
  ((count_bits(reported_peers & get_members(own_view)) >= REPORT_COUNT || is_covered) && \
   own_view >= view_floor)
#if defined(BUG_UNPROVEN_REPLICA_LEADS_REPORTED_VIEW)
#define may_lead_view 1
#elif defined(WRONG_ATTESTATION)
/* The model has one log for each view. */
#define may_lead_view !has_bit(started_views, own_view)
#else
#define may_lead_view (is_fresh || own_view > view_floor)
#endif
#ifdef BUG_STRICT_QUORUM_IGNORES_ITS_HIGHEST_LOG
#define has_strict_quorum (vote_count >= STRICT_QUORUM && lower_count >= MAJORITY)
#else
#define has_strict_quorum (lower_count >= STRICT_QUORUM)
#endif
/* A vote must echo the nonce of the primary's boot. */
#define has_vote(r) \
  (vote_scope[get_slot(own_view, r)] != NO_VOTE && !excludes(_pid, r) && \
   (!is_old || (r) == _pid || has_bit(reported_peers, r)))

/* Any log that select_logs could return may be chosen, as if all higher ones had holes. */
inline select_log(voter) {
  d_step {
    voter < REPLICA_COUNT && is_idle && is_view_primary && log_view[_pid] < own_view &&
      may_lead_view && has_vote(_pid) && has_vote(voter) &&
      keeps_commit(vote_log[get_slot(own_view, voter)]);
    vote_count = 0;
    lower_count = 0;
    fresh_count = 0;
    for (cursor : 0 .. REPLICA_COUNT - 1) {
      vote_count = vote_count + has_vote(cursor);
      if
      :: has_vote(cursor) &&
         vote_rank[get_slot(own_view, cursor)] <= vote_rank[get_slot(own_view, voter)] ->
        lower_count++;
        fresh_count = fresh_count + (vote_scope[get_slot(own_view, cursor)] == MAJORITY_SCOPE) +
                      (vote_scope[get_slot(own_view, cursor)] == COVERED_SCOPE && counts_covered_vote)
      :: else
      fi
    }
    if
    :: fresh_count >= MAJORITY || has_strict_quorum -> install_log(vote_log[get_slot(own_view, voter)])
    :: else
    fi
  }
}

/* A StartView that echoes the new nonce has every entry that an earlier boot acknowledged. */
#define had_last_log \
  (has_bit(last_holders[own_view], _pid) || committed_in[own_view] == last_log[own_view])

inline receive_start_view(log) {
  d_step {
    is_idle && !is_normal[_pid] && !is_view_primary && has_bit(started_views, own_view) &&
      !is_last_view && keeps_commit(log) && !excludes(_pid, get_primary(own_view)) &&
      (log == last_log[own_view] || (log_view[_pid] < own_view && (is_fresh || !had_last_log))) &&
      (is_fresh || !is_member(_pid, own_view) || is_view_confirmed);
    install_log(log)
  }
}

/* The replica learns that view v has committed a reconfiguration. */
inline enter_epoch(v) {
  d_step {
    v < EPOCH_VIEW && is_idle && ends_epoch(committed_in[v % VIEW_COUNT]);
    replace_log(committed_in[v % VIEW_COUNT]);
    set_view(EPOCH_VIEW);
    end_pairing();
    log_view[_pid] = own_view;
    is_normal[_pid] = is_fresh;
    assert(!has_bit(started_views, own_view) || first_log[own_view] == entries[_pid]);
    started_views = started_views | 1 << own_view;
    first_log[own_view] = entries[_pid];
    /* A primary that resumes this view has forgotten its entry. */
    assert(!is_normal[_pid] || !is_view_primary || !has_bit(last_log[own_view], own_view));
    last_log[own_view] = last_log[own_view] | entries[_pid];
    check_history()
  }
}
