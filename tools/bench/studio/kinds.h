// The kinds of job in the studio's mix. Each is a real program on generated data, and every input reaches its
// output, so a wrong byte anywhere shows.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bench/studio/workload.h"

namespace wick::bench {

// What a kind is told about the job that it plans. Paths are relative to the show.
struct Setting {
  Random& random;
  std::string software;  // The folder.
  std::string work;      // The stem of the job's own names in its user's folder.
  std::string frame;     // The same in a shot's folder, which all the show's users write to.
  size_t archived_files;
};

using MakeLibrary = Recipe (*)(Random&);

struct Kind {
  std::string_view name;
  std::string_view packages;  // Debian's, which it needs.
  MakeLibrary software;       // Made in the software's folder, unless null.
  MakeLibrary library;        // Made in each show, unless null.
  void (*plan)(PlannedJob&, const Setting&);
};

std::span<const Kind> build_kinds();
std::span<const Kind> shot_kinds();
// They run only when they are asked for.
std::span<const Kind> untuned_kinds();
// It joins the mix only when there is an archive.
const Kind& archive_kind();

inline std::vector<const Kind*> usual_kinds() {
  std::vector<const Kind*> all;
  for (const auto kinds : {build_kinds(), shot_kinds()}) {
    for (const Kind& kind : kinds) all.push_back(&kind);
  }
  return all;
}

// A shell function: `bundle PROGRAM TO LIBRARIES` copies a program, and the shared libraries that it loads
// apart from the C library's own.
inline constexpr std::string_view kBundle = R"sh(
bundle() {
  mkdir -p "$(dirname "$2")" "$3"
  cp -L "$1" "$2"
  ldd "$1" | awk '/=> \// && !/\/lib(c|m|mvec)\.so/ { print $3 }' | xargs -r cp -L -t "$3"
}
)sh";

// A PPM image of noise, which nothing can compress.
std::string make_image(size_t width, size_t height, size_t sample_bytes, Random& random);

inline void add_fresh(PlannedJob& job, const std::string& path, std::string bytes) {
  job.recipe.files.push_back({path, std::move(bytes)});
  job.fresh.push_back({path, ""});
}

}  // namespace wick::bench
