#pragma once

#include <absl/functional/any_invocable.h>

namespace vrlog {

// A move-only callable. Captures of up to 16 bytes need no allocation.
template <typename Signature>
using Function = absl::AnyInvocable<Signature>;

using Task = Function<void()>;

}  // namespace vrlog
