#include "servers/process/log_shipper.h"

#include "protocol/file.pb.h"
#include "protocol/record.h"
#include "wick/files.h"

namespace wick::process {
namespace {

constexpr Duration kPeriod = 1400ms;
constexpr Duration kYoung = 300ms;
static_assert(kPeriod + kYoung + 300ms <= 2s, "all but the last 2 s of a log must have been saved");
constexpr Duration kSaveTimeout = 5s;
constexpr size_t kCallsAtOnce = 16;
constexpr std::array kStreams = {Stream::out, Stream::err};

}  // namespace

Result<std::shared_ptr<void>> save_log_as_file(const Client& client, std::string_view text, proto::Log& log) {
  Files files(client);
  const std::unique_ptr<Draft> draft = files.draft();
  WICK_TRY(draft->write(0, text));
  Upload upload = WICK_TRY(draft->upload());
  auto proof = parse_record<proto::UploadProof>(upload.proof);
  proof.set_provisional(true);
  upload.proof = proof.SerializeAsString();
  const File file = WICK_TRY(files.commit(upload));
  log.set_file(file.capability.wire());
  log.set_file_offset(log.size() - text.size());
  return files.hold(file);
}

LogShipper::LogShipper(Loop& loop, Send send)
    : loop_(loop), send_(std::move(send)), added_(loop), thread_(loop) {
  thread_.spawn([this] { keep_shipping(); });
}

void LogShipper::add(uint64_t epoch, std::shared_ptr<Process> process) {
  sources_[epoch] = std::make_shared<Source>(Source{epoch, std::move(process), loop_.now()});
  added_.notify_one();
}

void LogShipper::keep_shipping() {
  for (Instant last{};;) {
    if (sources_.empty()) {
      added_.wait_for([&] { return !sources_.empty(); });
      // Processors that start together should not call together.
      last = loop_.now() - Duration(loop_.random_below(kPeriod.count()));
    }
    loop_.sleep_until(last + kPeriod);
    last = loop_.now();
    release_output();
    const std::vector<Batch> batches = due_batches();
    std::ignore = parallel_for(loop_, batches.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
      ship(batches[index]);
      return {};
    });
  }
}

// All the attempts pass their output gates at once, so that one packet from a server serves for them all.
void LogShipper::release_output() {
  Batch grown;
  for (const auto& [epoch, source] : sources_) {
    if (loop_.now() >= source->started + kYoung) grown.push_back(source);
  }
  if (grown.empty()) return;
  std::ignore = parallel_for(loop_, grown.size(), grown.size(), [&](size_t index) -> Result<void> {
    grown[index]->process->release_output();
    return {};
  });
}

std::vector<LogShipper::Batch> LogShipper::due_batches() const {
  std::vector<Batch> batches;
  std::vector<Batch> long_ones;  // Each long piece is sent alone, so that saving its file delays no other.
  for (const auto& [epoch, source] : sources_) {
    uint64_t longest = 0;
    for (const Stream stream : kStreams) {
      longest = std::max(longest, source->process->log(stream).text().size() -
                                      source->saved.at(static_cast<size_t>(stream)));
    }
    if (longest == 0 || loop_.now() < source->started + kYoung) continue;
    if (longest > kInlineLog) {
      long_ones.push_back({source});
      continue;
    }
    if (batches.empty() || batches.back().size() == kMaxLogPieces) batches.emplace_back();
    batches.back().push_back(source);
  }
  batches.insert(batches.end(), long_ones.begin(), long_ones.end());
  return batches;
}

Result<void> LogShipper::cut_piece(Source& source) {
  proto::LogPiece piece;
  piece.set_epoch(source.epoch);
  Client hurried = source.process->client();
  hurried.timeout = kSaveTimeout;
  for (const Stream stream : kStreams) {
    const auto index = static_cast<size_t>(stream);
    const std::string text = source.process->log(stream).text().substr(source.saved.at(index));
    proto::Log& log = stream == Stream::out ? *piece.mutable_out() : *piece.mutable_err();
    log.set_size(source.saved.at(index) + text.size());
    log.set_text(text.substr(text.size() - std::min(text.size(), kInlineLog)));
    if (text.size() <= kInlineLog || source.is_over_quota) continue;
    Result<std::shared_ptr<void>> hold = save_log_as_file(hurried, text, log);
    source.is_over_quota = !hold && hold.error().code == Code::over_quota;
    if (!source.is_over_quota) source.holds.at(index) = WICK_TRY(std::move(hold));
  }
  source.unacknowledged = std::move(piece);
  return {};
}

// Whatever fails is tried again in the next period.
void LogShipper::ship(const Batch& batch) {
  proto::LogPieces pieces;
  for (const std::shared_ptr<Source>& source : batch) {
    if (source->unacknowledged || cut_piece(*source)) *pieces.add_pieces() = *source->unacknowledged;
  }
  if (pieces.pieces().empty() || !send_(std::move(pieces))) return;
  for (const std::shared_ptr<Source>& source : batch) {
    if (const auto piece = std::exchange(source->unacknowledged, {}))
      source->saved = {piece->out().size(), piece->err().size()};
    source->holds = {};
  }
}

}  // namespace wick::process
