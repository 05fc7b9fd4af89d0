/* Prepare, PrepareOk, commit, catch-up and the start of an epoch. */

#ifdef BUG_ACKNOWLEDGE_BEFORE_ENTRY_IS_DURABLE
#define unwritten_entries 0
#else
#define unwritten_entries (self.log & ~wal[_pid])
#endif
#ifdef BUG_ACKNOWLEDGE_BEFORE_LOG_VIEW_IS_DURABLE
#define may_acknowledge (is_normal[_pid] && disk[_pid].view == self.view)
#else
#define may_acknowledge is_operating
#endif

/* The primary's own write counts like any other. A checksum that it does not know is ignored. */
inline send_prepare_ok() {
  selected_log = self.log & (get_first_entry(unwritten_entries) - 1);
  if
  :: may_acknowledge && is_member(_pid, self.view) && is_leading(self.view) &&
     is_prefix(selected_log, memory[get_primary(self.view)].log) ->
    record_action();
    acknowledged[own_slot] = acknowledged[own_slot] | selected_log
  :: else
  fi
}

#ifdef BUG_EPOCH_STARTS_BEFORE_COMMIT
#define epoch_evidence self.log
#else
#define epoch_evidence self.commit
#endif

inline enter_epoch_if_committed() {
  if
  :: !get_epoch(self.view) && (epoch_evidence & reconfigure_entries) ->
    leave_normal_status();
    self.view = EPOCH_VIEW;
    self.log_view = EPOCH_VIEW;
    self.is_head_unknown = 0;
    is_normal[_pid] = !suspects_old_disk
  :: else
  fi
}

#ifdef BUG_NEW_PRIMARY_APPENDS_AFTER_RECONFIGURE
/* An inherited entry commits together with the first entry of the view, like any other. */
#define blocking_entries (reconfigure_entries & get_prepared_entries(self.view))
#define next_commit self.log
#else
#define blocking_entries reconfigure_entries
#define next_commit (self.commit | get_first_entry(self.log & ~self.commit))
#endif

inline propose_entry(is_reconfigure) {
  d_step {
    is_primary && is_operating && entry_count < ENTRY_COUNT && !is_last_view &&
      (get_epoch(self.view) -> !is_reconfigure : !(self.log & blocking_entries));
    reconfigure_entries = reconfigure_entries | is_reconfigure << entry_count;
    self.log = self.log | 1 << entry_count;
    entry_count++;
    chain[entry_count] = self.log;
    last_log[self.view] = self.log;
    send_prepare_ok();
    enter_epoch_if_committed()
  }
}

/* A backup does nothing with an entry until it is written, so the two are one step. */
inline receive_prepare() {
  d_step {
    is_normal[_pid] && !is_primary && self.log != last_log[self.view] &&
      is_prefix(self.log, last_log[self.view]) && is_member(_pid, self.view);
    self.log = self.log | get_first_entry(last_log[self.view] & ~self.log);
    wal[_pid] = wal[_pid] | unwritten_entries;
    send_prepare_ok();
    enter_epoch_if_committed()
  }
}

#define has_acknowledged(r) is_prefix(next_commit, acknowledged[get_slot(self.view, r)])

/* Invariants: committed logs never diverge, and every later view starts with all of them. */
inline commit_entry() {
  d_step {
    is_primary && is_operating && self.commit != self.log && !is_last_view &&
      has_acknowledged(0) + has_acknowledged(1) + has_acknowledged(2) + has_acknowledged(3) >= 2;
    self.commit = next_commit;
    assert(is_prefix(self.commit, committed_log) || is_prefix(committed_log, self.commit));
    for (cursor : self.view + 1 .. VIEW_COUNT - 1) {
      assert(!is_started(cursor) || is_prefix(self.commit, first_log[cursor]))
    }
    committed_log = committed_log | self.commit;
    committed_in[self.view] = self.commit;
    enter_epoch_if_committed()
  }
}

/* Catch-up. A committed entry replaces a conflicting suffix, and log_view does not change. */
inline adopt_committed_entry() {
  d_step {
    committed_log & (~self.log | reconfigure_entries & ~self.commit);
    self.commit = committed_log & (2 * get_first_entry(committed_log & ~self.log) - 1);
    if
    :: !is_prefix(self.commit, self.log) ->
      if
      :: is_primary -> leave_normal_status()
      :: else
      fi;
      self.log = self.commit
    :: else
    fi;
    enter_epoch_if_committed()
  }
}
