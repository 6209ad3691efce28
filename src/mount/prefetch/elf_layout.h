// What the dynamic loader will read of a program or a shared library, and which libraries it will look for.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "wick/bytes.h"
#include "wick/error.h"

namespace wick::mount {

class ElfLayout {
 public:
  struct Extent {
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  struct Dependencies {
    std::vector<std::string> libraries;
    std::vector<std::string> search_path;  // Its RUNPATH or RPATH, in which `$ORIGIN` is still text.
  };
  // It gives fewer bytes at the end of the file.
  using Read = std::function<Result<Bytes>(Extent)>;

  // Fails unless the file is a 64-bit ELF file that is dynamically linked.
  static Result<ElfLayout> read_from(const Read& read);

  // The tables of symbols and relocations, and the data that those relocate.
  const std::vector<Extent>& read_at_start() const { return read_at_start_; }
  Result<Dependencies> dependencies(const Read& read) const;

 private:
  std::vector<Extent> read_at_start_;
  // These are offsets in the file, of texts that end with a zero byte.
  std::vector<uint64_t> libraries_;
  std::vector<uint64_t> search_paths_;
};

}  // namespace wick::mount
