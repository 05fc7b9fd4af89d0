#pragma once

#include "control/admin/arguments.h"
#include "control/topic_settings.h"

// The argument `config` of topic.create and topic.alter. changes is null if it is absent.
namespace vrlog::control {

Result<> apply_settings(TopicSettings& settings, const Json* changes,
                        decltype(store_topic_setting)* store_setting = store_topic_setting);
bool has_retention_key(const Json* changes);

}  // namespace vrlog::control
