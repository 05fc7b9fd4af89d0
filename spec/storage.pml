/* Durable writes, crashes, boot, and damaged or old disks. */

inline write_entry() {
  d_step {
    !is_prefix(self.log, wal[_pid]);
    wal[_pid] = wal[_pid] | get_first_entry(self.log & ~wal[_pid]);
    send_prepare_ok()
  }
}

/* Invariants: a view starts once, and with every entry that an earlier view committed. */
inline send_first_start_view() {
  record_action();
  assert(!is_started(self.view));
  for (cursor : 0 .. self.view - 1) { assert(is_prefix(committed_in[cursor], self.log)) }
  started_views = started_views | 1 << self.view;
  first_log[self.view] = self.log;
  last_log[self.view] = self.log
}

/* The durable record changes atomically, after the entries that were written before it. */
inline persist_state() {
  if
  :: is_primary && !is_operating -> send_first_start_view()
  :: else
  fi;
  copy_state(disk[_pid], self);
#ifdef BUG_LOG_VIEW_IS_DURABLE_BEFORE_LOG
  disk[_pid].log = self.log & (get_first_entry(self.log & ~wal[_pid]) - 1);
  disk[_pid].commit = self.commit & disk[_pid].log;
#else
  wal[_pid] = wal[_pid] | self.log;
#endif
  for (cursor : 0 .. VIEW_COUNT * 4 - 1) {
    if
    :: !can_use_votes(cursor / 4) -> clear_vote(cursor)
    :: else
    fi
  }
  send_do_view_change();
  send_prepare_ok()
}

inline write_state() {
  d_step {
    self.view != disk[_pid].view || self.log_view != disk[_pid].log_view ||
      self.is_head_unknown != disk[_pid].is_head_unknown;
    persist_state()
  }
}

#ifdef BUG_BOOT_TAKES_LONGEST_CHAIN
#define extending_entries wal[_pid]
#else
#define extending_entries (wal[_pid] & get_prepared_entries(self.log_view))
#endif

inline boot_replica() {
  leave_normal_status();
  copy_state(self, disk[_pid]);
  for (cursor : 1 .. entry_count) {
    if
    :: (extending_entries >> (cursor - 1) & 1) && is_prefix(self.commit, chain[cursor]) &&
       get_length(chain[cursor]) > get_length(self.log) -> self.log = chain[cursor]
    :: else
    fi
  }
#ifdef BUG_RESTARTED_PRIMARY_RESUMES_VIEW
  is_normal[_pid] = self.log_view == self.view;
#endif
  send_do_view_change()
}

inline crash_replica() {
  d_step { boot_replica() }
}

/* The faulty replica loses entries that it may have acknowledged. An undecidable tail that loses
 * none needs no step: select_log always allows the rule for all members. */
inline crash_with_unknown_head(head) {
  d_step {
    _pid == FAULTY && (wal[_pid] & ~disk[_pid].log) >> head & 1;
    wal[_pid] = wal[_pid] & (disk[_pid].log | (1 << head) - 1);
    disk[_pid].is_head_unknown = 1;
    entries_at_boot = (_pid == FAULTY -> (1 << entry_count) - 1 : entries_at_boot);
    boot_replica()
  }
}

#ifdef RECONFIGURATION
#define is_peer_in_epoch_1(r) ((r) != _pid && get_epoch(disk[r].view))
#define has_peer_in_epoch_1 \
  (is_peer_in_epoch_1(0) || is_peer_in_epoch_1(1) || is_peer_in_epoch_1(3))
#else
#define has_peer_in_epoch_1 0
#endif

/* The disk returns to its content at founding, so the replica forgets everything. */
inline restore_disk(is_detected) {
  d_step {
    _pid == FAULTY && !has_used_backup;
    has_used_backup = 1;
    has_forgotten_epoch = get_epoch(acted_view[_pid]) && has_peer_in_epoch_1;
    disk[_pid].view = 0;
    disk[_pid].log_view = 0;
    disk[_pid].log = 0;
    disk[_pid].commit = 0;
    disk[_pid].is_restored = is_detected;
    is_unconfirmed = !is_detected;
    wal[_pid] = 0;
    acted_view[_pid] = 0;
    entries_at_boot = (1 << entry_count) - 1;
    boot_replica()
  }
}

/* A founder without a replica, because it missed the founding or was rolled back, first hears of
 * its group in epoch 1. Its log_view stays in epoch 0 until it has the reconfiguration entry. */
inline create_late_founder() {
  d_step {
    _pid == LATE_FOUNDER && (committed_log & reconfigure_entries) && !self.is_restored &&
      self.view == 0 && self.log == 0 && wal[_pid] == 0 && (_pid != FAULTY || !reported_members);
    disk[_pid].view = EPOCH_VIEW;
#ifdef BUG_LATE_FOUNDER_IS_CONFIRMED
    is_unconfirmed = 0;
#endif
    view_floor = (_pid == FAULTY && is_unconfirmed -> EPOCH_VIEW : view_floor);
    boot_replica()
  }
}

inline adopt_opened_epoch() {
  d_step {
    get_epoch(self.view) && !get_epoch(self.log_view) && (self.commit & reconfigure_entries);
    self.log_view = EPOCH_VIEW
  }
}

/* The peer sees the new boot_id, rejects the earlier boot's votes, and reports its view. */
inline exchange_nonces(peer) {
  d_step {
    _pid == FAULTY && peer != _pid && (self.is_restored || is_unconfirmed) &&
      !(reported_members >> peer & 1);
    reported_members = reported_members | 1 << peer;
    view_floor = (disk[peer].view > view_floor -> disk[peer].view : view_floor);
    for (cursor : 0 .. VIEW_COUNT - 1) {
      if
#ifndef BUG_VOTE_OF_EARLIER_BOOT_COUNTS
      :: get_primary(cursor) == peer -> clear_vote(get_slot(cursor, _pid))
#endif
      :: else
      fi
    }
    if
    :: disk[peer].view > self.view && get_epoch(disk[peer].view) == get_epoch(self.view) ->
      leave_normal_status();
      self.view = disk[peer].view
    :: else
    fi;
    send_do_view_change()
  }
}
