#pragma once

#include <nlohmann/json.hpp>

#include "control/records.h"
#include "kafka/backend.h"

// Converts between the types of kafka::Backend and the control plane's records and operations.
namespace vrlog::node {

struct ControlCall {
  std::string operation;
  nlohmann::json arguments;
};

ControlCall make_control_call(const kafka::TopicChange& change);
ControlCall make_control_call(const kafka::UserChange& change);
// Returns an element of the argument verifiers of user.set.
nlohmann::json make_verifier_json(std::string_view mechanism, const kafka::ScramVerifier& verifier);
nlohmann::json make_quota_arguments(const kafka::QuotaChange& change);

kafka::ChangedTopic parse_changed_topic(const nlohmann::json& topic);
std::vector<kafka::TopicSetting> to_kafka_settings(
    const std::vector<control::EffectiveSetting>& effective_settings);
std::optional<partition::Compression> find_topic_compression(
    const control::TopicSettings& settings);
kafka::Account to_kafka_account(const control::User& user);

}  // namespace vrlog::node
