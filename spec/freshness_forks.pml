/* Catch-up and the detection of forks in freshness.pml. A replica that has found a fork goes on
 * here, which covers every choice of the side that stops. */

/* Invariant: a fork is reported only if a view lacks an entry that an earlier one committed. */
inline report_fork() {
  vote_count = 0;
  for (later : 1 .. VIEW_COUNT - 1) {
    for (cursor : 0 .. later - 1) {
      vote_count = vote_count + (has_bit(started_views, later) &&
                                 !is_prefix(committed_in[cursor], first_log[later]))
    }
  }
  assert(vote_count > 0)
}

/* An operator attests a disk that is old. ColdStartQuorum::kMajority has the same effect. */
inline attest_disk() {
  d_step { !is_fresh && is_idle; is_unproven = 0; prove_freshness() }
}

#ifdef BUG_CATCH_UP_SKIPS_ANCESTRY
#define has_ancestor(log) 1
#else
#define has_ancestor(log) is_prefix(commit[_pid], log)
#endif
#define get_committed_log(v) committed_in[(v) % VIEW_COUNT]

/* A heartbeat, Entries or a checkpoint brings what view v has committed. */
inline adopt_committed_log(v) {
  d_step {
    v < VIEW_COUNT && is_idle && !is_prefix(get_committed_log(v), commit[_pid]);
    if
    :: has_ancestor(get_committed_log(v)) ->
      if
      :: !is_prefix(get_committed_log(v), entries[_pid]) ->
        replace_log(get_committed_log(v));
        is_normal[_pid] = 0
      :: else
      fi;
      commit[_pid] = get_committed_log(v);
      confirming_peers[_pid] = 0
    :: else -> report_fork()
    fi
  }
}

#ifdef BUG_SHORTER_START_VIEW_PROVES_FORK
#define CONFIRMATION_COUNT 1
#else
#define CONFIRMATION_COUNT MAJORITY
#endif

/* A replica that has trimmed its log can compare only lengths. Its view may be obsolete, unless a
 * majority still works in it afterwards. */
inline confirm_shorter_view(peer) {
  d_step {
    peer < REPLICA_COUNT && peer != _pid && is_normal[peer % REPLICA_COUNT] &&
      view[peer % REPLICA_COUNT] == own_view &&
      count_bits(last_log[own_view]) < count_bits(commit[_pid]);
    confirming_peers[_pid] = confirming_peers[_pid] | 1 << peer;
    if
    :: count_bits(confirming_peers[_pid]) >= CONFIRMATION_COUNT -> report_fork()
    :: else
    fi
  }
}
