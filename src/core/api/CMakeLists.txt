layercast_part(api USES layercast::planner PkgConfig::sodium TESTS_USE PkgConfig::isal)
target_include_directories(layercast_api PUBLIC ${PROJECT_SOURCE_DIR}/include)

# What users link. It exports the public API alone, and they need none of our libraries' headers.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
add_library(layercast_core SHARED $<TARGET_OBJECTS:layercast_api>)
add_library(Layercast::core ALIAS layercast_core)
target_link_libraries(layercast_core PRIVATE layercast::api)
# It stays loaded, since the threads of its pool never end.
target_link_options(layercast_core PRIVATE
  LINKER:--version-script=${exports},--gc-sections,--as-needed,-z,nodelete)
target_compile_features(layercast_core INTERFACE cxx_std_20)
file(GLOB headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/layercast/*.h)
target_sources(layercast_core INTERFACE
  FILE_SET HEADERS BASE_DIRS ${PROJECT_SOURCE_DIR}/include FILES ${headers})
# SOVERSION is the last release that changed the interface, so programs built for it still link.
set_target_properties(layercast_core PROPERTIES
  OUTPUT_NAME layercast EXPORT_NAME core LINK_DEPENDS ${exports}
  VERSION ${PROJECT_VERSION} SOVERSION 0.8)

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(config_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Layercast)
install(TARGETS layercast_core EXPORT Layercast FILE_SET HEADERS)
install(EXPORT Layercast NAMESPACE Layercast:: FILE LayercastConfig.cmake
  DESTINATION ${config_folder})
write_basic_package_version_file(LayercastConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/LayercastConfigVersion.cmake DESTINATION ${config_folder})
