#pragma once

#include "kafka/connection/call.h"

// Reports rights as sets of Kafka's ACL operations, one bit for each operation code.
namespace vrlog::kafka {

inline constexpr std::int32_t kReadOperation = 1 << 3;
inline constexpr std::int32_t kWriteOperation = 1 << 4;
inline constexpr std::int32_t kCreateOperation = 1 << 5;
inline constexpr std::int32_t kDeleteOperation = 1 << 6;
inline constexpr std::int32_t kAlterOperation = 1 << 7;
inline constexpr std::int32_t kDescribeOperation = 1 << 8;
inline constexpr std::int32_t kClusterActionOperation = 1 << 9;
inline constexpr std::int32_t kDescribeConfigsOperation = 1 << 10;
inline constexpr std::int32_t kAlterConfigsOperation = 1 << 11;
inline constexpr std::int32_t kIdempotentWriteOperation = 1 << 12;

inline std::int32_t get_cluster_operations(const Call& call) {
  std::int32_t operations = kDescribeConfigsOperation | kIdempotentWriteOperation;
  if (call.has_right(Right::kDescribe, ResourceKind::kCluster, ""))
    operations |= kDescribeOperation;
  if (call.has_right(Right::kCreate, ResourceKind::kCluster, "")) operations |= kCreateOperation;
  if (call.has_right(Right::kAdminister, ResourceKind::kCluster, ""))
    operations |= kClusterActionOperation | kAlterOperation | kAlterConfigsOperation;
  return operations;
}

inline std::int32_t get_authorized_operations(const Call& call, ResourceKind kind,
                                              std::string_view resource_name) {
  const auto select_if_granted = [&](Right right, std::int32_t operations) {
    return call.has_right(right, kind, resource_name) ? operations : 0;
  };
  const std::int32_t operations =
      select_if_granted(Right::kDescribe, kDescribeOperation | kDescribeConfigsOperation) |
      select_if_granted(Right::kRead, kReadOperation) |
      select_if_granted(Right::kWrite, kWriteOperation) |
      select_if_granted(Right::kCreate, kCreateOperation) |
      select_if_granted(Right::kAdminister,
                        kDeleteOperation | kAlterOperation | kAlterConfigsOperation);
  return kind == ResourceKind::kTopic
             ? operations
             : operations & (kReadOperation | kDeleteOperation | kDescribeOperation);
}

}  // namespace vrlog::kafka
