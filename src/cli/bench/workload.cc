#include "cli/bench/workload.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "wick/bytes.h"

namespace wick::bench {
namespace {

constexpr size_t kSearchPathLength = 8;
constexpr size_t kShots = 16;
constexpr double kFewestIncludes = 20;
constexpr double kMostIncludes = 200;

// Three 16-bit samples for each pixel: just over 1 MB.
constexpr size_t kImageWidth = 480;
constexpr size_t kImageHeight = 360;

std::string include_directory(size_t index) { return fmt::format("include/lib{}", index); }
std::string image_path(size_t index) { return fmt::format("plates/plate{}.ppm", index); }

// From 1 to 6 KB. Its constant reaches the object file, so a wrong header gives a wrong output.
InputFile make_header(size_t index, Random& random) {
  std::string text =
      fmt::format("#ifndef PART{0}_H\n#define PART{0}_H\nconstexpr unsigned kPart{0} = {1}u;\n", index,
                  random.below(UINT32_MAX));
  for (uint64_t count = 4 + random.below(20); count > 0; --count) {
    for (int line = 0; line < 3; ++line) {
      text += fmt::format("// {:016x} {:016x} {:016x} {:016x}\n", random.next(), random.next(), random.next(),
                          random.next());
    }
    text += fmt::format("int part{}_step{}(int, long);\n", index, count);
  }
  return {fmt::format("{}/part{}.h", include_directory(random.below(kSearchPathLength)), index),
          text + "#endif\n"};
}

InputFile make_image(size_t index, Random& random) {
  std::vector<uint8_t> samples(kImageWidth * kImageHeight * 6);
  random.fill(samples);
  return {image_path(index),
          fmt::format("P6\n{} {}\n65535\n{}", kImageWidth, kImageHeight, view_of(samples))};
}

std::set<size_t> choose_distinct(const Zipf& zipf, size_t count, Random& random) {
  std::set<size_t> chosen;
  while (chosen.size() < count) chosen.insert(zipf.choose(random));
  return chosen;
}

void plan_compile(PlannedJob& job, size_t number, const Zipf& headers, Random& random) {
  const double count = kFewestIncludes * std::pow(kMostIncludes / kFewestIncludes, uniform(random));
  std::string sum = fmt::format("{}u", random.below(UINT32_MAX));
  for (const size_t index : choose_distinct(headers, static_cast<size_t>(count), random)) {
    job.source.bytes += fmt::format("#include <part{}.h>\n", index);
    sum += fmt::format(" + kPart{}", index);
  }
  job.source.bytes += fmt::format("unsigned job{}(unsigned x) {{ return x * ({}); }}\n", number, sum);
  job.source.path = fmt::format("work/w{}/job{}.cc", job.workstation, number);
  job.output = fmt::format("work/w{}/job{}.o", job.workstation, number);
  job.arguments = {kCompiler, "-c", job.source.path};
  for (size_t index = 0; index < kSearchPathLength; ++index)
    job.arguments.push_back("-I" + include_directory(index));
  job.arguments.insert(job.arguments.end(), {"-o", job.output});
}

// Lays one plate over another through a third as the matte.
void plan_render(PlannedJob& job, size_t number, const Zipf& images, Random& random) {
  std::vector<std::string> plates;
  for (const size_t index : choose_distinct(images, 3, random)) plates.push_back(image_path(index));
  job.output = fmt::format("frames/shot{}/frame{}.ppm", random.below(kShots), number);
  const std::string opacity = fmt::format("-opacity={:.6f}", 0.2 + 0.7 * uniform(random));
  job.arguments = {kRenderer, "-linear", opacity, "-alpha=" + plates[0], plates[1], plates[2], job.output};
}

}  // namespace

Workload plan_workload(const StudioOptions& options, size_t workstations) {
  Random random(options.seed);
  Workload workload = {.directories = {"include", "plates", "frames", "work"}};
  auto& directories = workload.directories;
  for (size_t index = 0; index < kSearchPathLength; ++index) directories.push_back(include_directory(index));
  for (size_t index = 0; index < kShots; ++index) directories.push_back(fmt::format("frames/shot{}", index));
  for (size_t index = 0; index < workstations; ++index) directories.push_back(fmt::format("work/w{}", index));
  for (size_t index = 0; index < options.headers; ++index)
    workload.library.push_back(make_header(index, random));
  for (size_t index = 0; index < options.images; ++index)
    workload.library.push_back(make_image(index, random));

  // Independent uniform times are a Poisson stream with an exact count.
  workload.jobs.resize(std::llround(options.jobs_per_minute * (options.duration / 1.0min)));
  for (PlannedJob& job : workload.jobs) job.at = Duration(random.below(options.duration.count()));
  std::ranges::sort(workload.jobs, {}, &PlannedJob::at);
  const Zipf headers(options.headers);
  const Zipf images(options.images);
  for (size_t number = 0; PlannedJob & job : workload.jobs) {
    job.workstation = random.below(workstations);
    job.render = random.chance(options.render_percent / 100);
    job.render ? plan_render(job, number++, images, random) : plan_compile(job, number++, headers, random);
  }
  return workload;
}

double uniform(Random& random) { return static_cast<double>(random.next() >> 11) * 0x1p-53; }

Zipf::Zipf(size_t count) {
  double total = 0;
  for (size_t rank = 0; rank < count; ++rank)
    cumulative_.push_back(total += 1.0 / static_cast<double>(rank + 1));
}

size_t Zipf::choose(Random& random) const {
  return std::ranges::lower_bound(cumulative_, uniform(random) * cumulative_.back()) - cumulative_.begin();
}

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace wick::bench
