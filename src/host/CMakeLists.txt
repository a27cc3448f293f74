layercast_part(host USES layercast::receiver layercast::feed layercast::collector)
add_dependencies(layercast_host layercast-receiver)
