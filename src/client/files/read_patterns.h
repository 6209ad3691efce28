// Decides how much more to fetch than a reader has asked for, from how each large file has been read lately.
// A *run* is reads that follow each other. Scattered reads get only their own bytes, until they have cost as
// much as the whole file would. A long run is a stream, and is fetched ahead in proportion to its length.
#pragma once

#include <unordered_map>
#include <vector>

#include "client/files/extent.h"
#include "client/files/open_file.h"

namespace wick::files {

class ReadPatterns {
 public:
  struct Advice {
    Extent wanted;  // It contains the read.
    bool whole_file = false;
  };

  // `is_miss` says that some of the bytes are neither here nor on their way.
  Advice note(const OpenFile& file, Extent read, bool is_miss);
  bool continues_stream(uint64_t object, uint64_t offset) const;

  // Code that lies together is run together, so a program is fetched by whole chunks.
  void note_first_bytes(uint64_t object, std::string_view bytes);
  bool is_program(uint64_t object) const;

 private:
  struct History {
    std::vector<Extent> runs;  // The one that grew last is last.
    uint64_t cost_of_misses = 0;
    bool is_program = false;
  };
  static constexpr int kFullTrust = 4;

  History& history_of(uint64_t object);
  uint64_t lead_for(const History& history, Extent run, Extent read);
  uint64_t usual_run(const History& history);

  std::unordered_map<uint64_t, History> files_;  // By object.
  // It falls when a file is begun, and rises when one is read on. Many are opened only for their headers.
  int trust_in_starts_ = kFullTrust;
  uint64_t usual_run_ = 0;  // In the last file that had enough runs to tell.
};

}  // namespace wick::files
