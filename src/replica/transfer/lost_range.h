#pragma once

#include "base/result.h"

namespace vrlog::replica {

// Whether a call has failed because the called replica's records are damaged.
bool is_damage_error(const Error& error);

}  // namespace vrlog::replica
