#include "replica/transfer/lost_range.h"

namespace vrlog::replica {

// A CallFailure has no code, so this matches the message of storage::SegmentReader.
bool is_damage_error(const Error& error) { return error.message.ends_with(" is damaged"); }

}  // namespace vrlog::replica
