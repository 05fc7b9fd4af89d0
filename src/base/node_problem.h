#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "base/time.h"

// Conditions of a whole node, which `cluster status`, `node status` and the metrics show.
namespace vrlog {

// Nodes exchange the values, so they never change.
enum class NodeProblem : std::uint8_t {
  // Appends through the node can fail: it is not ready, and the cluster is not healthy.
  kDiskSpace = 1,
  kDiskStall = 2,
  kDescriptors = 3,
  kConnectionLimit = 4,
  kKernelMemory = 5,
  kPorts = 6,
  kCertificate = 7,
  // From 128, the node keeps serving.
  kThreads = 128,
  kIoUring = 129,
  kLogOutput = 130,
  kNameResolution = 131,
  kSetting = 132,
  kCertificateFile = 133,
  kProducerTable = 134,
  kLowDiskSpace = 135,
  kDiskFailure = 139,
  kSlow = 140,
  kWitness = 141,
  // The node takes no primaries, is not ready, and keeps its restart permit.
  kNewAddress = 150,
};

inline constexpr auto kNodeProblemNames = std::to_array<std::pair<NodeProblem, const char*>>({
    {NodeProblem::kDiskSpace, "disk_space"},
    {NodeProblem::kDiskStall, "disk_stall"},
    {NodeProblem::kDescriptors, "descriptors"},
    {NodeProblem::kConnectionLimit, "connection_limit"},
    {NodeProblem::kKernelMemory, "kernel_memory"},
    {NodeProblem::kPorts, "ports"},
    {NodeProblem::kCertificate, "certificate"},
    {NodeProblem::kThreads, "threads"},
    {NodeProblem::kIoUring, "io_uring"},
    {NodeProblem::kLogOutput, "log_output"},
    {NodeProblem::kNameResolution, "name_resolution"},
    {NodeProblem::kSetting, "setting"},
    {NodeProblem::kCertificateFile, "certificate_file"},
    {NodeProblem::kProducerTable, "producer_table"},
    {NodeProblem::kLowDiskSpace, "low_disk_space"},
    {NodeProblem::kDiskFailure, "disk_failure"},
    {NodeProblem::kSlow, "slow"},
    {NodeProblem::kWitness, "witness"},
    {NodeProblem::kNewAddress, "new_address"},
});

using NodeProblems = std::map<NodeProblem, std::string>;

constexpr bool can_fail_appends(NodeProblem problem) { return problem < NodeProblem::kThreads; }

// The problems of this process, for code outside the simulator's boundary. Both are thread-safe.
// A problem ends once it has not been recorded for lifetime.
void record_process_problem(NodeProblem problem, std::string description, Duration lifetime = 5s);
NodeProblems list_process_problems();

}  // namespace vrlog
