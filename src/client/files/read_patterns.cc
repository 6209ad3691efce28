#include "client/files/read_patterns.h"

namespace wick::files {
namespace {

constexpr size_t kMostFiles = 4096;
constexpr size_t kMostRuns = 32;
constexpr size_t kFewestRunsToTell = 4;
constexpr int kPatchesOfAScatteredFile = 4;

// Linux asks for up to this much of a file's start when a program reads only the header.
constexpr uint64_t kLongestHeader = 128 << 10;
// A few neighbouring tiles, and what Linux reads ahead of them, make a run this long.
constexpr uint64_t kLongestPatch = 512 << 10;
// A shorter run from the midst of a file may well be one record, and end at any moment.
constexpr uint64_t kLongestRecord = 2304 << 10;
constexpr uint64_t kLeadOnTrust = 1 << 20;
// This covers a typical scene file, and the lead grows as the reader keeps going.
constexpr uint64_t kFirstLead = 4 << 20;
constexpr uint64_t kLongestLead = 16 << 20;
// A call costs about as much as these bytes do.
constexpr uint64_t kLeastFetched = 16 << 10;
// That of stdio, and of C++'s streams.
constexpr uint64_t kLargestBuffer = 8 << 10;

// What the wait for a miss is worth, in bytes. For a program it is what could arrive meanwhile. Other files
// are too large in all for a busy pool to be so generous.
constexpr uint64_t kPriceOfAMiss = 24 << 10;
constexpr uint64_t kPriceOfAProgramsMiss = 9 * kChunkSize;

bool is_stream(Extent run) { return run.size() > (run.begin == 0 ? kLongestHeader : kLongestPatch); }

// A stream's reads may come a little out of order, or leave out what Linux has already.
bool continues(Extent run, uint64_t offset) {
  const uint64_t gap = is_stream(run) ? kChunkSize : 0;
  return offset > run.begin && offset + std::max<uint64_t>(gap, kLeafSize) >= run.end &&
         offset <= run.end + gap;
}

// Returns the run as it was before the read, or an empty one.
Extent extend(std::vector<Extent>& runs, Extent read) {
  Extent before{read.begin, read.begin};
  const auto found = std::ranges::find_if(runs, [&](Extent run) { return continues(run, read.begin); });
  if (found != runs.end()) {
    before = *found;
    runs.erase(found);
  } else if (runs.size() == kMostRuns) {
    runs.erase(runs.begin());
  }
  runs.push_back({before.begin, std::max(before.end, read.end)});
  return before;
}

uint64_t to_chunk_end(uint64_t offset) { return TreeShape(offset).count(0) * kChunkSize; }

}  // namespace

ReadPatterns::Advice ReadPatterns::note(const OpenFile& file, Extent read, bool is_miss) {
  if (file.size <= kChunkSize) return {{0, file.size}};
  History& history = history_of(file.capability.object);
  const Extent before = extend(history.runs, read);

  Extent wanted = read;
  if (history.is_program) wanted = {read.begin - read.begin % kChunkSize, to_chunk_end(read.end)};
  if (const uint64_t lead = lead_for(history, before, read); lead > 0)
    return {{wanted.begin, std::min(to_chunk_end(read.end + lead), file.size)}};
  if (!is_miss) return {read};
  // A reader that takes a page at a time does not say how far it will go.
  if (read.size() <= kLeafSize && !history.is_program) {
    const uint64_t usual = usual_run(history);
    wanted.end =
        read.begin + std::max(kLeastFetched, before.size() < usual ? usual - before.size() : before.size());
  }
  // Nor does the first fill of a buffer, if a run is usually much longer.
  if (read.size() > kLeafSize && read.size() <= kLargestBuffer && before.size() == 0 && !history.is_program) {
    if (const uint64_t usual = usual_run(history); usual > 2 * kLargestBuffer)
      wanted.end = read.begin + usual;
  }
  wanted.end = std::min(wanted.end, file.size);

  history.cost_of_misses += wanted.size() + (history.is_program ? kPriceOfAProgramsMiss : kPriceOfAMiss);
  const bool whole_file = history.cost_of_misses >= file.size;
  if (whole_file) history.cost_of_misses = 0;
  return {wanted, whole_file};
}

ReadPatterns::History& ReadPatterns::history_of(uint64_t object) {
  if (files_.size() >= kMostFiles && !files_.contains(object)) files_.clear();
  return files_[object];
}

uint64_t ReadPatterns::lead_for(const History& history, Extent run, Extent read) {
  const Extent longer{run.begin, read.end};
  // In a file that is being read here and there, a read at the start is only one more of those.
  const auto patches =
      std::ranges::count_if(history.runs, [](Extent each) { return each.begin > 0 && !is_stream(each); });
  const bool is_midway = run.begin > 0 || (patches >= kPatchesOfAScatteredFile && !history.is_program);
  if (is_midway && longer.size() > kLongestRecord) return std::min(kLongestLead, 2 * longer.size());
  if (is_midway) return longer.size() > kLongestPatch ? (longer.size() - kChunkSize) / 2 : 0;
  const bool is_trusted = trust_in_starts_ > kFullTrust / 2;
  if (read.begin == 0) trust_in_starts_ = std::max(trust_in_starts_ - 1, 0);
  if (!is_stream(longer)) return read.begin == 0 && is_trusted ? kLeadOnTrust : 0;
  if (!is_stream(run)) trust_in_starts_ = std::min(trust_in_starts_ + 2, kFullTrust);
  return std::min(kLongestLead, kFirstLead + 4 * read.begin);
}

// The median length of the runs before the latest.
uint64_t ReadPatterns::usual_run(const History& history) {
  if (history.runs.size() < kFewestRunsToTell) return usual_run_;
  std::vector<Extent> earlier(history.runs.begin(), history.runs.end() - 1);
  const auto middle = earlier.begin() + std::ssize(earlier) / 2;
  std::ranges::nth_element(earlier, middle, {}, &Extent::size);
  return usual_run_ = std::min<uint64_t>(middle->size(), kChunkSize);
}

bool ReadPatterns::continues_stream(uint64_t object, uint64_t offset) const {
  const auto found = files_.find(object);
  return found != files_.end() && std::ranges::any_of(found->second.runs, [&](Extent run) {
           return (run.begin == 0 || is_stream(run)) && continues(run, offset);
         });
}

void ReadPatterns::note_first_bytes(uint64_t object, std::string_view bytes) {
  if (bytes.starts_with("\177ELF")) history_of(object).is_program = true;
}

bool ReadPatterns::is_program(uint64_t object) const {
  const auto found = files_.find(object);
  return found != files_.end() && found->second.is_program;
}

}  // namespace wick::files
