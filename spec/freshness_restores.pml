/* Restores, process crashes and the proof of freshness of freshness.pml. */

#ifdef BUG_FRESH_AT_END_OF_EPOCH
#define may_have_left_epoch 0
#else
#define may_have_left_epoch ends_epoch(entries[_pid])
#endif
#ifdef BUG_LEARNER_IS_FRESH_IN_ANY_VIEW
#define has_proof 1
#else
#define has_proof (is_member(_pid, own_view) || is_view_confirmed)
#endif

inline prove_freshness() {
  if
  :: is_normal[_pid] && has_proof && !may_have_left_epoch -> is_unproven = 0
  :: else
  fi;
  view_floor = (is_unproven -> view_floor : 0);
  if
  :: !is_unproven && (reported_peers | 1 << _pid) == ALL_REPLICAS ->
    old_replica = NOBODY;
    forget_cover();
    reported_peers = 0
  :: else
  fi
}

inline complete_installation() {
  d_step {
    !is_idle;
    write_installed_log(installed_log);
    is_installing = 0;
    installed_log = 0;
    prove_freshness()
  }
}

inline clear_votes_at(primary) {
  for (cursor : 0 .. VIEW_COUNT - 1) {
    if
    :: get_primary(cursor) == primary -> clear_vote(get_slot(cursor, _pid))
    :: else
    fi
  }
}

inline boot_replica() {
  clear_votes_at(_pid);
  set_view(own_view);
  is_installing = 0;
  installed_log = 0;
  reported_peers = 0;
  forget_cover();
  view_floor = (is_unproven -> own_view : 0)
}

/* The witness keeps is_unproven. The crash of any other replica only disables steps. */
inline crash_process() {
  d_step { is_old; boot_replica() }
}

/* The disk gets any log of any view that has started. With enter_view and crash_process, that
 * includes every snapshot, also one of a history that an earlier restore abandoned. */
inline restore_disk(v, log) {
  d_step {
    may_be_restored(_pid) && (is_old || old_replica == NOBODY) && has_bit(started_views, v) &&
      is_restore_explored;
    old_replica = _pid;
    is_unproven = 1;
    own_view = v;
    log_view[_pid] = v;
    entries[_pid] = log;
    if
    :: get_epoch(v) -> end_pairing()
    :: else
    fi;
#ifdef FORKS
    commit[_pid] = 0;
#endif
    boot_replica()
  }
}

#define restore_first_log(v) restore_disk(v, first_log[v % VIEW_COUNT])
#define restore_last_log(v) restore_disk(v, last_log[v % VIEW_COUNT])

/* The peer sees the new boot_id, rejects the earlier boots' votes, and reports its view. */
inline exchange_nonces(peer) {
  d_step {
    peer < REPLICA_COUNT && is_old && is_idle && peer != _pid && !has_bit(reported_peers, peer) &&
      !excludes(_pid, peer) && !excludes(peer % REPLICA_COUNT, _pid) &&
      !awaits_release_by(peer % REPLICA_COUNT);
    reported_peers = reported_peers | 1 << peer;
    clear_votes_at(peer);
    forget_promises_at(peer);
    later = view[peer % REPLICA_COUNT];
    view_floor = (later > view_floor -> later : view_floor);
    if
    :: later > own_view && get_epoch(later) == get_epoch(own_view) -> set_view(later)
    :: else
    fi;
    prove_freshness()
  }
}
