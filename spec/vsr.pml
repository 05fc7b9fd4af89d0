/* The safety of the protocol in src/vsr. check_models.py lists the configurations and the seeded
 * bugs, and docs/internals/protocol.md says what the model leaves out. */

#include "state.pml"
#include "normal_operation.pml"
#include "view_change.pml"
#include "storage.pml"

#define for_any_index(step) :: step(0) :: step(1) :: step(2) :: step(3)

active [REPLICA_COUNT] proctype replica() {
  do
  :: propose_entry(0)
  :: receive_prepare()
  :: commit_entry()
  :: adopt_committed_entry()
  :: enter_view(1)
  :: enter_view(2)
  for_any_index(select_log)
  for_any_index(receive_start_view)
  :: write_entry()
  :: write_state()
#ifdef CRASHES
  :: crash_replica()
#endif
#ifdef UNKNOWN_HEADS
  for_any_index(crash_with_unknown_head)
#endif
#ifdef RESTORE_IS_DETECTED
  :: restore_disk(RESTORE_IS_DETECTED)
  :: exchange_nonces(0)
  :: exchange_nonces(1)
  :: exchange_nonces(2)
#endif
#ifdef RECONFIGURATION
  :: propose_entry(1)
  :: exchange_nonces(3)
#endif
#ifdef LATE_FOUNDER
  :: create_late_founder()
  :: adopt_opened_epoch()
#endif
  od
}
