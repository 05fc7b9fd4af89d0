#pragma once

#include <map>

#include "replica/transfer/messages.h"

namespace vrlog::replica {

// The calls that one replica has accepted and not answered. A replica that closes drops the
// callbacks of its pending work, and their callers would otherwise wait for a timeout.
class ServedCalls {
 public:
  // Returns a callback that runs on_done, unless fail_calls has done so. It must not outlive this.
  CallCallback add_call(CallCallback on_done) {
    calls_.emplace(++last_id_, std::move(on_done));
    return [this, id = last_id_](CallResult result) {
      if (auto call = calls_.extract(id)) call.mapped()(std::move(result));
    };
  }

  void fail_calls() {
    for (auto& [id, on_done] : std::exchange(calls_, {}))
      on_done(CallFailure{"the replica was closed during the call"});
  }

 private:
  std::map<std::uint64_t, CallCallback> calls_;
  std::uint64_t last_id_ = 0;
};

}  // namespace vrlog::replica
