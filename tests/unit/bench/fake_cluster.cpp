#include "fake_cluster.h"

#include <list>

#include "base/checksum.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/frame.h"
#include "kafka/protocol/metadata.h"
#include "kafka/protocol/offsets.h"
#include "partition/record_batch.h"

namespace vrlog::bench {
namespace {

using namespace kafka::protocol;
namespace batch_field = partition::batch_field;

class FakeConnection final : io::StreamHandler {
 public:
  FakeConnection(FakeCluster& cluster, std::int32_t broker, io::EventLoop& loop,
                 std::unique_ptr<io::Socket> socket)
      : cluster_(cluster),
        broker_(broker),
        loop_(loop),
        stream_(loop.get_network().attach_socket(std::move(socket), *this)) {}

 private:
  std::size_t handle_input(Bytes input) override {
    const std::size_t size = peek_frame_size(input).value_or(SIZE_MAX);
    if (size > input.size()) return 0;
    const RequestFrame frame = parse_request_frame(Buffer::copy_from(input.first(size))).value();
    std::apply([&](auto... requests) { (serve_request(frame, requests), ...); }, Requests{});
    return size + handle_input(input.subspan(size));
  }

  void handle_close(const Error& /*reason*/) override { stream_.reset(); }

  using Requests = std::tuple<ApiVersionsRequest, MetadataRequest, InitProducerIdRequest,
                              ProduceRequest, FetchRequest, ListOffsetsRequest>;

  template <typename Request>
  void serve_request(const RequestFrame& frame, Request request) {
    if (frame.api_key != Request::kApi.key) return;
    CHECK(decode_request(frame, request));
    typename Request::Response response;
    fill_response(request, response);
    BufferBuilder output;
    append_response<Request>(output, response, frame.version, frame.correlation_id);
    stream_->write_bytes(output);
  }

  static void fill_response(const ApiVersionsRequest&, ApiVersionsResponse& response) {
    const auto list_apis = [&]<typename... Request>(Request...) {
      response.apis = {
          {Request::kApi.key, Request::kApi.min_version, Request::kApi.max_version}...};
    };
    std::apply(list_apis, Requests{});
  }

  void fill_response(const MetadataRequest& request, MetadataResponse& response) {
    for (std::int32_t broker = 0; broker < FakeCluster::kBrokerCount; ++broker) {
      response.brokers.push_back({broker, std::to_string(broker), FakeCluster::kPort});
    }
    MetadataTopic& topic = response.topics.emplace_back();
    if (request.topics->at(0).name != "topic") topic.error = kUnknownTopicOrPartition;
    for (std::int32_t index = 0; const FakePartition& partition : cluster_.partitions) {
      topic.partitions.push_back(
          {kNoError, index++, partition.leader.leader_id, partition.leader.leader_epoch});
    }
  }

  void fill_response(const InitProducerIdRequest&, InitProducerIdResponse& response) {
    response.producer_id = static_cast<std::int64_t>(loop_.generate_random() >> 1U);
    response.producer_epoch = 0;
  }

  void fill_response(const auto& request, auto& response) {
    auto& results = response.topics.emplace_back().partitions;
    for (const auto& entry : request.topics.at(0).partitions) {
      auto& result = results.emplace_back();
      result.index = entry.index;
      FakePartition& partition = cluster_.partitions.at(entry.index);
      if (partition.leader.leader_id == broker_) {
        serve_partition(partition, entry, result);
        continue;
      }
      result.error = kNotLeaderOrFollower;
      if constexpr (requires { result.current_leader; }) result.current_leader = partition.leader;
    }
  }

  static void serve_partition(FakePartition& partition, const ProducePartition& entry,
                              ProducePartitionResponse& result) {
    partition.append_batch(entry.records, result);
  }

  static void serve_partition(const FakePartition& partition, const ListOffsetsPartition& entry,
                              ListOffsetsPartitionResponse& result) {
    result.offset =
        entry.timestamp == kLatestTimestamp ? partition.end_offset : partition.start_offset;
  }

  // Like Kafka, it cuts the last batch at the size limit.
  static void serve_partition(const FakePartition& partition, const FetchPartition& entry,
                              FetchPartitionResponse& result) {
    constexpr std::size_t kMaxSize = 20'000;
    if (entry.fetch_offset < partition.start_offset) {
      result.error = kOffsetOutOfRange;
      return;
    }
    BufferBuilder records;
    for (auto batch = partition.batches.lower_bound(entry.fetch_offset);
         batch != partition.batches.end() && records.size() < kMaxSize; ++batch) {
      records.append(batch->second);
    }
    records.truncate(kMaxSize);
    result.records = records.finish();
  }

  FakeCluster& cluster_;
  std::int32_t broker_;
  io::EventLoop& loop_;
  std::unique_ptr<io::Stream> stream_;
};

}  // namespace

void FakePartition::append_batch(const Buffer& batch, ProducePartitionResponse& result) {
  ProducerWindow& producer = producers[batch_field::ProducerId::load(batch.data())];
  const std::int32_t sequence = batch_field::BaseSequence::load(batch.data());
  if (sequence == producer.next_sequence) {
    producer.next_sequence += batch_field::RecordCount::load(batch.data());
    producer.offsets[sequence] = end_offset;
    if (producer.offsets.size() > 5) producer.offsets.erase(producer.offsets.begin());
    if (bug != BrokerBug::kLoss && bug != BrokerBug::kReordering) store_batch(batch);
    if (!delayed_batch.empty()) store_batch(std::exchange(delayed_batch, {}));
    if (bug == BrokerBug::kReordering) delayed_batch = batch;
    if (bug == BrokerBug::kDuplicate) store_batch(batch);
    if (bug == BrokerBug::kGap) ++end_offset;
    bug = BrokerBug::kNone;
  }
  if (producer.offsets.contains(sequence)) {
    result.base_offset = producer.offsets[sequence];
  } else {
    result.error = kOutOfOrderSequenceNumber;
  }
}

void FakePartition::store_batch(Bytes batch) {
  BufferBuilder copy;
  copy.append(batch);
  batch_field::BaseOffset::store(copy.data(), end_offset);
  if (bug == BrokerBug::kChangedBytes) {
    copy.end()[-2] ^= 1U;
    batch_field::Crc::store(copy.data(),
                            compute_crc32c(Bytes(copy).subspan(batch_field::Crc::kEnd)));
  }
  batches[end_offset] = copy.finish();
  end_offset += batch_field::RecordCount::load(batch.data());
}

FakeCluster::FakeCluster(environment::World& world, std::int32_t partition_count) {
  for (std::int32_t index = 0; index < partition_count; ++index) {
    partitions.push_back({.leader = {index % kBrokerCount, 0}});
  }
  for (std::int32_t broker = 0; broker < kBrokerCount; ++broker) {
    machines.push_back(&world.add_machine(std::to_string(broker)));
    start_broker(broker);
  }
}

void FakeCluster::start_broker(std::int32_t broker) {
  environment::Process& process = machines[broker]->start_process();
  io::EventLoop& loop = process.get_loop();
  auto& connections = process.own_object(std::make_unique<std::list<FakeConnection>>());
  const auto on_accept = [&, this, broker](std::unique_ptr<io::Socket> socket) {
    connections.emplace_back(*this, broker, loop, std::move(socket));
  };
  process.own_object(
      loop.get_network().listen_on({"", kPort}, io::StreamKind::kClient, on_accept).value());
}

void FakeCluster::move_leaders(std::int32_t broker) {
  for (FakePartition& partition : partitions) {
    LeaderHint& leader = partition.leader;
    if (leader.leader_id == broker) leader = {(broker + 1) % kBrokerCount, leader.leader_epoch + 1};
  }
}

}  // namespace vrlog::bench
