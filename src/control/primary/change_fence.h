#pragma once

#include <map>

#include "base/checksum.h"
#include "control/admin/operations.h"
#include "control/messages.h"

namespace vrlog::control {

// Remembers when each ChangeSubject was last changed, so that the control primary can refuse a
// request that was sent before that change.
class ChangeFence {
 public:
  // Anything may have changed up to min_version.
  explicit ChangeFence(MetadataVersion min_version) : min_version_(min_version) {}

  // Returns whether another request may have changed a subject after request.base_version.
  bool is_outdated(const ClusterMetadata& metadata, const AdminRequest& request) const;
  // request has just changed metadata.
  void record_change(const ClusterMetadata& metadata, const AdminRequest& request);

 private:
  struct Change {
    MetadataVersion version;
    // Recognizes the repetition of the request after a lost reply.
    Checksum request_checksum;
  };

  MetadataVersion min_version_;
  std::map<ChangeSubject, Change> changes_;
};

}  // namespace vrlog::control
