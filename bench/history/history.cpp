#include "bench/history/history.h"

#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

#include <system_error>

namespace vrlog::bench {
namespace {

Result<Buffer> map_file(const std::string& path) {
  namespace interprocess = boost::interprocess;
  try {
    const auto region = std::make_shared<interprocess::mapped_region>(
        interprocess::file_mapping(path.c_str(), interprocess::read_only), interprocess::read_only);
    return Buffer({region, static_cast<const std::uint8_t*>(region->get_address())},
                  region->get_size());
  } catch (const interprocess::interprocess_exception& error) {
    return make_error(ErrorCode::kIo, "cannot map the file: {}", error.what());
  }
}

}  // namespace

void History::add_frame(HistoryFrame frame) {
  if (auto* chunk = std::get_if<RangeChunk>(&frame)) range_chunks.push_back(std::move(*chunk));
  if (auto* chunk = std::get_if<SampleChunk>(&frame)) sample_chunks.push_back(std::move(*chunk));
  if (auto* run = std::get_if<RunInfo>(&frame)) runs.push_back(std::move(*run));
}

Result<> History::add_file_content(Buffer content) {
  format::FrameType last_type;
  while (!content.empty()) {
    const format::Frame frame = TRY(format::parse_frame(content, {}));
    TRY(format::dispatch_frame<HistoryFrame>(frame, [this](auto value) { add_frame(value); }));
    last_type = frame.envelope.type;
    content = content.slice(frame.bytes.size(), content.size() - frame.bytes.size());
  }
  if (last_type != RunInfo::kFrameType) {
    return make_error(ErrorCode::kCorruption, "the file is incomplete: its run did not finish");
  }
  if (runs.back().topic != runs.front().topic) {
    return make_error(ErrorCode::kInvalidArgument, "topic={:?} differs from the first file's {:?}",
                      runs.back().topic, runs.front().topic);
  }
  if (std::ranges::count(runs, runs.back().generator, &RunInfo::generator) > 1) {
    return make_error(ErrorCode::kInvalidArgument, "generator={:x} is in an earlier file too",
                      runs.back().generator);
  }
  return {};
}

Result<History> load_histories(const std::vector<std::string>& paths) {
  History history;
  for (const std::string& path : paths) {
    const Result<> result = map_file(path).and_then(
        [&](const Buffer& content) { return history.add_file_content(content); });
    if (!result) {
      return make_error(result.error().code, "history={:?}: {}", path, result.error().message);
    }
  }
  return history;
}

Result<> HistoryWriter::open_file(const std::string& path) {
  path_ = path;
  file_.open(path, std::ios::binary);
  return check_file();
}

Result<> HistoryWriter::check_file() const {
  if (file_) return {};
  return make_error(ErrorCode::kIo, "cannot write history={:?}: {}", path_,
                    std::generic_category().message(errno));
}

void HistoryWriter::write_frame(HistoryFrame frame) {
  if (path_.empty()) return history_.add_frame(std::move(frame));
  const auto encode_value = [](const auto& value) {
    return format::encode_frame(value, format::kFormat1);
  };
  file_ << to_string_view(std::visit(encode_value, frame));
}

Result<History> HistoryWriter::finish_history(RunInfo run) {
  write_frame(std::move(run));
  if (path_.empty()) return std::move(history_);
  file_.close();
  TRY(check_file());
  return load_histories({path_});
}

}  // namespace vrlog::bench
